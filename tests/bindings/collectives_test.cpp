#include "bindings/programs.h"

namespace tidemark::test {
namespace {

TEST(Collectives, RankThatRestartsInsideASplitBarrierReadsThePreviousResults) {
  expect_success(run_with_kill_at_pause(build_native_command("bindings_collectives_cpp")));
}

TEST(Collectives, WorkFromFortran) {
  if (!kHasFortran) GTEST_SKIP() << "no Fortran compiler";
  expect_success(
      Job({.command = build_native_command("bindings_collectives_fortran")}).wait_for_exit());
}

TEST(Collectives, WorkFromPythonUpToTheirLimits) {
  expect_success(Job({.command = build_python_command("tests/bindings/workers/collectives.py")})
                     .wait_for_exit());
}

}  // namespace
}  // namespace tidemark::test
