add_executable(stencil_test_worker worker/main.cpp)
target_link_libraries(stencil_test_worker PRIVATE tidemark)

tidemark_add_tests(stencil tidemark_stencil_service tidemark_test_harness)
add_dependencies(stencil_tests stencil_test_worker)
target_compile_definitions(stencil_tests
                           PRIVATE STENCIL_TEST_WORKER="$<TARGET_FILE:stencil_test_worker>")
