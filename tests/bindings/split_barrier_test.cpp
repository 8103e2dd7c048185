// The programs workers/split_barrier.* run 3 steps with two split barriers each. They add up the
// barrier count and a reduction between the halves and after them. Rank 1 is killed in one barrier.
#include "bindings/programs.h"

namespace tidemark::test {
namespace {

// Each of 3 ranks adds 1000 * (4 + 16 + 28) and 3 * (4 + 10 + 16).
constexpr const char* kExpectedOutput = "144270\n";

ProcessResult run_with_restart_in_main(const Command& command) {
  return run_job({.options = {"--restart", "phases"}, .command = command});
}

void expect_total(const Command& command) {
  const ProcessResult result = run_with_restart_in_main(command);
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.output, kExpectedOutput) << result;
}

TEST(SplitBarrierPhases, RestartedRankReadsThePreviousBarrierBetweenTheHalves) {
  for (const auto& [step, half] : {std::pair{"9", "0"}, {"0", "0"}, {"1", "1"}, {"2", "1"}}) {
    expect_total(build_native_command("bindings_split_barrier_cpp", {step, half}));
    expect_total(build_python_command("tests/bindings/workers/split_barrier.py", {step, half}));
  }
}

TEST(SplitBarrierPhases, ReadBetweenUnmarkedHalvesIsRefusedOnlyAfterARestart) {
  expect_total(build_native_command("bindings_split_barrier_cpp", {"9", "0", "raw"}));
  for (const char* step : {"0", "2"}) {
    expect_failure(run_with_restart_in_main(
                       build_native_command("bindings_split_barrier_cpp", {step, "1", "raw"})),
                   "has started again inside a split barrier");
  }
}

}  // namespace
}  // namespace tidemark::test
