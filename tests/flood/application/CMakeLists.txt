pkg_check_modules(FLOOD_TEST_NETCDF REQUIRED IMPORTED_TARGET netcdf)
tidemark_add_tests(flood_application tidemark_test_harness tidemark_flood_raster
                   PkgConfig::FLOOD_TEST_NETCDF)
add_dependencies(flood_application_tests tidemark-flood)
target_compile_definitions(
  flood_application_tests
  PRIVATE SNAPSHOT_FIXTURE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/snapshot/fixtures")
