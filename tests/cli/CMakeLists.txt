tidemark_add_tests(cli tidemark_cli_commands tidemark_test_harness)
target_compile_definitions(
  cli_tests PRIVATE SNAPSHOT_FIXTURE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/snapshot/fixtures")
