add_executable(etcd_store_node store_node/main.cpp)
target_link_libraries(etcd_store_node PRIVATE tidemark_etcd)

tidemark_add_tests(etcd tidemark_cli_commands tidemark_test_harness LONG_TESTS EtcdJob*)
add_dependencies(etcd_tests etcd_store_node tidemark-example-counter)
target_compile_definitions(
  etcd_tests PRIVATE STORE_NODE="$<TARGET_FILE:etcd_store_node>"
                     COUNTER_EXAMPLE="$<TARGET_FILE:tidemark-example-counter>")
