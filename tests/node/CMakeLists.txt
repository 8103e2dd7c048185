add_executable(node_test_worker worker/main.cpp)
target_link_libraries(node_test_worker PRIVATE tidemark)

pkg_check_modules(NODE_TEST_NETCDF REQUIRED IMPORTED_TARGET netcdf)
add_executable(node_test_writer writer/main.cpp)
target_link_libraries(node_test_writer PRIVATE tidemark PkgConfig::NODE_TEST_NETCDF)

add_executable(node_test_appender appender/main.cpp)
target_link_libraries(node_test_appender PRIVATE tidemark)

add_library(node_fault_library MODULE fault_library/fallocate.cpp)

tidemark_add_tests(node tidemark_node tidemark_worker_memory tidemark_test_harness PkgConfig::NODE_TEST_NETCDF)
add_dependencies(node_tests node_test_worker node_test_writer node_test_appender node_fault_library)
target_compile_definitions(
  node_tests PRIVATE NODE_TEST_WORKER="$<TARGET_FILE:node_test_worker>"
                     NODE_TEST_WRITER="$<TARGET_FILE:node_test_writer>"
                     NODE_TEST_APPENDER="$<TARGET_FILE:node_test_appender>"
                     NODE_FAULT_LIBRARY="$<TARGET_FILE:node_fault_library>")
