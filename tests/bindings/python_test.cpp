#include "bindings/programs.h"

namespace tidemark::test {
namespace {

Command build_scenario_command(const Command& arguments) {
  return build_python_command("tests/bindings/workers/scenarios.py", arguments);
}

ProcessResult run_scenario(const std::string& scenario, const Command& environment = {}) {
  return run_job({.command = build_scenario_command({scenario}), .environment = environment});
}

TEST(Python, SharesArrays) { expect_success(run_scenario("share_arrays")); }

TEST(Python, DocumentedFileTransfersWork) { expect_success(run_scenario("transfer_files")); }

TEST(Python, BadArgumentsRaise) { expect_success(run_scenario("refuse_arguments")); }

TEST(Python, FreedPositionIsNoLongerChecked) { expect_success(run_scenario("free_positions")); }

TEST(Python, ThreadsShareArraysWithFaulthandlerEnabledFirst) {
  expect_success(run_scenario("share_among_threads", {"PYTHONFAULTHANDLER=1"}));
}

TEST(Python, ThreadsShareArraysWithFaulthandlerEnabledLater) {
  expect_success(run_scenario("enable_faulthandler"));
}

TEST(Python, NullDereferenceReachesFaulthandler) {
  const ProcessResult result = run_scenario("dereference_null");
  EXPECT_THAT(result.output, testing::HasSubstr("shared"));
  expect_failure(result, "in string_at");
}

TEST(Python, ExceptionInWithBlockCommitsNothing) {
  expect_success(run_with_kill_at_pause(
      build_scenario_command({"interrupt_critical_section", "write_half_in_with"})));
}

TEST(Python, ReleaseInFinallyClauseCommitsNothingAfterException) {
  expect_success(run_with_kill_at_pause(
      build_scenario_command({"interrupt_critical_section", "write_half_before_finally"})));
}

TEST(Python, ReleaseAsCallbackCommitsNothingAfterAnotherCallbackHasRaised) {
  expect_success(run_with_kill_at_pause(
      build_scenario_command({"interrupt_critical_section", "write_half_in_stack_callback"})));
}

TEST(Python, ReleaseCommitsNothingAfterTheHandledExceptionIsRaisedAgain) {
  expect_success(run_scenario("release_inside_handler"));
  for (const char* function : {"write_half_before_bare_raise", "write_half_before_outer_finally"}) {
    expect_success(
        run_with_kill_at_pause(build_scenario_command({"interrupt_critical_section", function})));
  }
}

TEST(Python, SuccessfulExitFinalizesExceptInPhase) {
  expect_failure(run_scenario("exit_in_phase"), "cannot commit");
  for (const char* last_call : {"end_phase", "advance_step", "release", "wait_barrier"}) {
    expect_success(run_job({.command = build_scenario_command({"exit_after_phase", last_call})}));
  }
}

TEST(Python, LockWorksInsideExceptionHandler) {
  expect_success(run_scenario("lock_inside_handler"));
}

TEST(Python, SuccessfulExitFinalizesExceptInCriticalSection) {
  expect_success(run_scenario("exit_early"));
  expect_failure(run_scenario("exit_in_critical_section"), "cannot commit");
  expect_failure(run_scenario("exit_after_acquire"), "cannot commit");
}

TEST(Python, UnhandledExceptionEndsTheJob) {
  expect_failure(run_scenario("raise_exception"), "KeyError: 'unhandled'");
}

TEST(Python, LibraryVariableTakesPrecedence) {
  expect_failure(run_scenario("share_arrays", {"TIDEMARK_LIBRARY=/absent/libtidemark.so"}),
                 "/absent/libtidemark.so");
}

TEST(Python, StartByAnotherLauncherNamesTheRightOne) {
  const TemporaryDirectory directory;
  expect_failure(
      Process(directory, build_scenario_command({"share_arrays"}), {"PMI_SIZE=2"}).wait_for_exit(),
      "`tidemark run");
}

TEST(Python, PackageInstallsWithPipAndFindsMovedLibraryThroughWrapper) {
  const TemporaryDirectory directory;
  EXPECT_EQ(run_script(directory, R"sh(
    cmake --install "$BUILD_DIRECTORY" --prefix original >&2
    mv original moved
    "$PYTHON" -m venv --system-site-packages --without-pip environment
    environment/bin/python -m pip --isolated install --no-index --no-build-isolation \
      moved/share/tidemark/python >&2
    ls environment/lib/*/site-packages/tidemark/py.typed >&2
    cp "$SOURCE_DIRECTORY/tests/bindings/workers/scenarios.py" .
    moved/bin/tidemark run --nodes 2 -- \
      sh -c 'environment/bin/python scenarios.py share_arrays || exit 1')sh"),
            "passed\n");
}

TEST(Python, OrdinaryUserInstallsWheelOfflineFromReadOnlyInstallation) {
  const TemporaryDirectory directory;
  EXPECT_EQ(run_script(directory, R"sh(
    cp "$SOURCE_DIRECTORY/tests/bindings/workers/scenarios.py" .
    chmod -R a+rwX .
    cmake --install "$BUILD_DIRECTORY" --component runtime --prefix prefix >&2
    [ "$(id -u)" != 0 ] || drop_root='setpriv --reuid=65534 --regid=65534 --clear-groups'
    $drop_root "$PYTHON" -m venv --system-site-packages --without-pip environment
    $drop_root environment/bin/python -m pip --isolated install --no-index \
      prefix/share/tidemark/tidemark-*.whl >&2
    $drop_root prefix/bin/tidemark run --nodes 2 -- \
      environment/bin/python scenarios.py share_arrays)sh"),
            "passed\n");
}

}  // namespace
}  // namespace tidemark::test
