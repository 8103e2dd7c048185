// MarkChecker examines the StreamUsage of each commit.
#include <gmock/gmock.h>

#include "protocol/scenario_runner.h"

namespace tidemark::simulator {
namespace {

TEST(StreamUsage, SuccessorHasTheUsageOfTheLastCommit) {
  const Instructions instructions{acquire_lock(1), release_lock(1), kBarrier, kBarrier};
  for (const bool has_checkpoints : {false, true}) {
    Scenario scenario = create_scenario({instructions, instructions, instructions});
    if (has_checkpoints) enable_checkpoints(scenario, {});
    scenario.replicates_stream_usage = true;
    for (const FaultKind kind : {FaultKind::machine_crash, FaultKind::worker_kill}) {
      Coverage total = run_with_fault_at_every_step(scenario, kind);
      EXPECT_GT(total["streams: usage committed"], 0);
    }
  }
}

TEST(StreamUsage, CrashAfterTheExitOfARankThatHasPrintedIsUnverified) {
  const Instructions instructions{kBarrier};
  Scenario scenario = create_scenario({instructions, instructions, instructions});
  scenario.replicates_stream_usage = true;
  Coverage total = run_with_fault_at_every_step(scenario, FaultKind::machine_crash, 10);
  EXPECT_GT(total["streams: exit on another node"], 0);
}

}  // namespace
}  // namespace tidemark::simulator
