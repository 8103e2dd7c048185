if(NOT TIDEMARK_HAS_RESTART)
  return()
endif()

find_package(OpenMP REQUIRED COMPONENTS CXX)
file(GLOB program_sources CONFIGURE_DEPENDS program/*.cpp)
add_executable(image_test_program ${program_sources}
                                  ${PROJECT_SOURCE_DIR}/src/worker/api/allocation_functions.cpp)
target_include_directories(image_test_program PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(image_test_program PRIVATE tidemark_restart_image OpenMP::OpenMP_CXX)

tidemark_add_tests(restart_image tidemark_restart_image tidemark_test_harness)
add_dependencies(restart_image_tests image_test_program imitate_linux_4_18)
target_compile_definitions(
  restart_image_tests PRIVATE IMAGE_TEST_PROGRAM="$<TARGET_FILE:image_test_program>"
                              IMITATE_LINUX_4_18="$<TARGET_FILE:imitate_linux_4_18>")
