#include "bindings/programs.h"

namespace tidemark::test {
namespace {

TEST(TiledArrays, WorkFromCpp) {
  expect_success(Job({.command = build_native_command("bindings_tiles_cpp")}).wait_for_exit());
}

TEST(TiledArrays, WorkFromFortran) {
  if (!kHasFortran) GTEST_SKIP() << "no Fortran compiler";
  expect_success(Job({.command = build_native_command("bindings_tiles_fortran")}).wait_for_exit());
}

TEST(TiledArrays, WorkFromPython) {
  expect_success(
      Job({.command = build_python_command("tests/bindings/workers/tiles.py")}).wait_for_exit());
}

TEST(TiledArrays, NumpySkipsNoUndeclaredCell) {
  expect_failure(
      Job({.command = build_python_command("tests/bindings/workers/tiles.py", {"nansum"})})
          .wait_for_exit(),
      "rank 0: the program reads cell [1, ");
}

ProcessResult run_output_form(bool is_fortran, const Command& arguments) {
  return run_job(
      {.node_count = 2,
       .worker_count = 2,
       .command = is_fortran ? build_native_command("bindings_undeclared_output_fortran", arguments)
                             : build_python_command("tests/bindings/workers/undeclared_output.py",
                                                    arguments)});
}

TEST(TiledArrays, OutputOfDeclaredCellsIsAccepted) {
  expect_success(run_output_form(false, {}));
  if (kHasFortran) expect_success(run_output_form(true, {}));
}

TEST(TiledArrays, FortranWritesNoUndeclaredCell) {
  if (!kHasFortran) GTEST_SKIP() << "no Fortran compiler";
  for (const char* form : {"scalar", "row", "strided", "complex"})
    expect_failure(run_output_form(true, {form}), "rank 0: a WRITE statement got the value of a");
}

class UndeclaredOutput : public testing::TestWithParam<const char*> {};

TEST_P(UndeclaredOutput, EndsTheJob) {
  const ProcessResult result = run_output_form(false, {GetParam()});
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.error_output, testing::ContainsRegex("got the value of (a cell|cell .1, 6.)"));
}

INSTANTIATE_TEST_SUITE_P(TiledArrays, UndeclaredOutput,
                         testing::Values("small", "fwrite", "swapped", "single", "single_fwrite",
                                         "region", "sum", "broadcast", "hdf5", "hdf5_selection",
                                         "netcdf4", "netcdf3", "zlib", "bzip2", "xz"),
                         [](const auto& info) { return info.param; });

#ifdef __x86_64__
TEST(TiledArrays, NumpyHidesNoComparisonWithAnUndeclaredCell) {
  expect_failure(
      Job({.command = build_python_command("tests/bindings/workers/tiles.py", {"wrong"})})
          .wait_for_exit(),
      "rank 0: the program has raised FE_INVALID");
}
#endif

}  // namespace
}  // namespace tidemark::test
