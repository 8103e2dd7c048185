// The programs workers/phases.* run 5 steps on 3 ranks, and print the number of their writes. Their
// argument lists the operations of a step:
//
//   (  begins the next phase       )  ends it       ]  ends its block without end_phase
//   w  a write       l  a write under a lock        b  a barrier       k  SIGKILL for rank 1, once
//   K  the same in step 2
//
// Only the C++ program has the following:
//
//   r  a lock without a write      n  a write after an inner release   s  a split barrier
//   v  a reduction                 h  an allocation and a free         x  a write in a kernel
//   c  two condition waits with k between them, and then a write
//   o  a write in step 2 only      e  a write before step 2 only       a  no barrier ends the step
//   u  a subprocess that prints, which unprotects the rank
#include "bindings/programs.h"

namespace tidemark::test {
namespace {

ProcessResult run_steps(const std::string& language, const Command& arguments,
                        const std::string& restart_mode = "phases") {
  return run_job(
      {.options = {"--restart", restart_mode},
       .command = language == "python"
                      ? build_python_command("tests/bindings/workers/phases.py", arguments)
                      : build_native_command("bindings_phases_" + language, arguments)});
}

void expect_writes_per_step(const ProcessResult& result, int write_count) {
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.output, std::to_string(5 * 3 * write_count) + "\n") << result;
}

class Phases : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "fortran" && !kHasFortran) GTEST_SKIP() << "no Fortran compiler";
  }
};

TEST_P(Phases, StepWithOnePhasePerCommitCountsOnce) {
  expect_writes_per_step(run_steps(GetParam(), {"(w)(l)k(l)(b)w"}), 4);
  expect_writes_per_step(run_steps(GetParam(), {"(w](wl]k(l](wb]w"}), 6);
}

TEST_P(Phases, CommitWithoutPhaseFailsInTheFirstStep) {
  expect_failure(run_steps(GetParam(), {"wll"}), "phase 0 is missing in step 0");
  expect_failure(run_steps(GetParam(), {"(wll]"}),
                 "phase 1 is missing in step 0, because an earlier release ended phase 0");
  expect_failure(run_steps(GetParam(), {"(l]b"}),
                 "this barrier is outside any phase: phase 1 is missing in step 0");
  // Assignments to a position do not show where a phase begins and ends.
  if (GetParam() == "c") return;
  expect_failure(run_steps(GetParam(), {"w(l](l]"}), "missing before phase 0 in step 0");
  expect_failure(run_steps(GetParam(), {"(w)w(l)"}), "missing before phase 1 in step 0");
  expect_failure(run_steps(GetParam(), {"(w)l"}), "phase 1 is missing in step 0");
  expect_failure(run_steps(GetParam(), {"(bw)"}), "an earlier barrier ended phase 0");
}

TEST_P(Phases, RestartDetectsWhatAMissingEndOfPhaseHides) {
  expect_failure(run_steps(GetParam(), {"(w]lK"}), "phase 1 is missing in step 2");
  expect_failure(run_steps(GetParam(), {"(w]bK"}), "phase 1 is missing in step 2");
  // The C program assigns to its position, so the library does not see its skipped phases.
  if (GetParam() == "c") return;
  expect_failure(run_steps(GetParam(), {"(w]w(l]K"}), "after a restart, this rank repeat");
}

TEST_P(Phases, AutomaticRestartNeedsNoEndOfPhase) {
  expect_writes_per_step(run_steps(GetParam(), {"(lKw]"}, "auto"), 2);
  expect_writes_per_step(run_steps(GetParam(), {"(w]w(l]K"}, "auto"), 3);
}

TEST_P(Phases, RestartAcceptsCorrectStepsWithoutEndOfPhase) {
  expect_writes_per_step(run_steps(GetParam(), {"(l]Kw"}), 2);
  expect_writes_per_step(run_steps(GetParam(), {"(w](l]K"}), 2);
  expect_writes_per_step(run_steps(GetParam(), {"(wl]K(w](l]"}), 4);
}

INSTANTIATE_TEST_SUITE_P(Languages, Phases, testing::Values("c", "cpp", "fortran", "python"),
                         [](const auto& information) { return information.param; });

TEST(Restart, AutomaticRestartRepeatsNoWriteOutsideTheAssignmentsOfAPosition) {
  expect_writes_per_step(run_steps("c", {"w(l]K"}, "auto"), 2);
  expect_writes_per_step(run_steps("c", {"(l]w(l]K"}, "auto"), 3);
  expect_writes_per_step(run_steps("c", {"(lKw](l]"}, "auto"), 3);
}

TEST(Restart, FallbackToMainDetectsSkippedWritesAfterTheLastCommit) {
  expect_failure(run_steps("cpp", {"(luKw]"}, "auto"), "skipped those writes in step 2");
  for (const auto& [step, output] : {std::pair{"(luK]w", "30\n"}, std::pair{"(luK]", "15\n"}}) {
    const ProcessResult result = run_steps("cpp", {step}, "auto");
    expect_failure(result, "has finished, but the result of rank 1 is unverified: its command");
    EXPECT_EQ(result.output, output) << result;
  }
}

TEST(Restart, DoesNotRepeatABarrierAfterTheLastStep) {
  expect_failure(run_steps("cpp", {"(l)a", "bk"}),
                 "this barrier is outside any phase: phase 0 is missing in step 5");
}

TEST(Restart, AcceptsStepsThatDiffer) {
  EXPECT_EQ(run_steps("cpp", {"(w](l]Ko"}).exit_status, 0);
  EXPECT_EQ(run_steps("cpp", {"(l]Ke"}).exit_status, 0);
  expect_writes_per_step(run_steps("cpp", {"r(l]Krw"}), 2);
}

TEST(CommitKinds, EachNeedsAPhase) {
  for (const char* step : {"(n)", "(w)s", "(l)vr", "(l)hr", "(l)xr"}) {
    SCOPED_TRACE(step);
    expect_failure(run_steps("cpp", {step}), "phase 1 is missing in step 0");
  }
  expect_failure(run_steps("cpp", {"(wc)"}), "an earlier condition wait ended phase 0");
  expect_failure(run_steps("cpp", {"w", "(b)w"}),
                 "this finalization commits writes that are outside any phase: phase 1 is missing "
                 "in step 5");
}

TEST(CommitKinds, EachWorksInAPhase) {
  expect_writes_per_step(run_steps("cpp", {"r(w)r(vhxs)kr(l)", "(b)(w)"}), 3);
}

TEST(CommitKinds, RestartDuringConditionWaitRepeatsItsPhase) {
  expect_writes_per_step(run_steps("cpp", {"(l)(c)"}), 2);
}

}  // namespace
}  // namespace tidemark::test
