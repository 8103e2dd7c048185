
file(GLOB worker_sources CONFIGURE_DEPENDS worker/*.cpp)
add_executable(system_test_worker ${worker_sources})
target_link_libraries(system_test_worker PRIVATE tidemark tidemark_common)

find_package(OpenMP REQUIRED COMPONENTS C)
add_executable(system_openmp_worker openmp_worker.c)
target_link_libraries(system_openmp_worker PRIVATE tidemark OpenMP::OpenMP_C)

tidemark_add_tests(system tidemark_test_harness EXCLUSIVE_TESTS *Relayed* *From256Workers*)
add_dependencies(system_tests system_test_worker system_openmp_worker)
target_compile_definitions(
  system_tests
  PRIVATE SYSTEM_TEST_WORKER="$<TARGET_FILE:system_test_worker>"
          OPENMP_TEST_WORKER="$<TARGET_FILE:system_openmp_worker>"
          TIDEMARK_TEST_HAS_RESTART=$<BOOL:${TIDEMARK_HAS_RESTART}>
          BUILD_DIRECTORY="${PROJECT_BINARY_DIR}"
          CONSUMER_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/consumer")
if(TARGET tidemark-flood)
  add_dependencies(system_tests tidemark-flood)
endif()

# Gives clang-tidy a compile command for the file.
add_library(consumer_objects OBJECT EXCLUDE_FROM_ALL consumer/sum.c)
target_link_libraries(consumer_objects PRIVATE tidemark)

add_subdirectory(tarball)
