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
