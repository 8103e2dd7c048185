// Random scenarios in which nodes are drained before and between the other faults.
#include <gmock/gmock.h>

#include "protocol/scenario_runner.h"

namespace tidemark::simulator {
namespace {

void run_with_drains(const SweepOptions& options) {
  Coverage total;
  for (uint64_t seed = options.first_seed; seed < options.first_seed + options.seed_count; ++seed) {
    Scenario scenario = generate_scenario(seed, options);
    std::vector<Fault> faults{{FaultKind::drain, "", 1 + seed * 37 % 400}};
    for (Fault fault : scenario.faults) {
      fault.follows_previous_fault = true;
      faults.push_back(fault);
      if (faults.size() % 3 == 0) faults.push_back({FaultKind::drain, "", 1 + seed % 200, true});
    }
    scenario.faults = std::move(faults);
    const SimulationResult result = run_simulation(scenario, seed);
    ASSERT_EQ(result.violation, "") << "seed " << seed;
    for (const auto& [name, count] : result.coverage) total[name] += count;
  }
  EXPECT_GT(total["drain: replaces all copies of a shard"], 0);
}

TEST(Drains, KeepThePromisesOfRestartablePrograms) { run_with_drains({.seed_count = 300}); }

TEST(Drains, KeepThePromisesWithCheckpoints) {
  run_with_drains({.seed_count = 300, .has_checkpoints = true});
}

TEST(Drains, KeepThePromisesWithUnsentPages) {
  run_with_drains({.seed_count = 300, .has_replay_replication = true});
}

}  // namespace
}  // namespace tidemark::simulator
