// Random scenarios. `tidemark-simulate --seed N` replays a seed that fails here.
#include <gmock/gmock.h>

#include "protocol/engine/messages.h"
#include "simulator/formatting.h"
#include "simulator/simulation.h"

namespace tidemark::simulator {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::IsEmpty;
using testing::Pair;

constexpr uint64_t kSeedsPerTest = 250;

class RandomScenarios : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomScenarios, KeepAllPromises) {
  EXPECT_THAT(run_sweep({GetParam(), kSeedsPerTest}).violations, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(FromSeed, RandomScenarios,
                         testing::Range<uint64_t>(1, 16 * kSeedsPerTest, kSeedsPerTest));

class WideScenarios : public testing::TestWithParam<uint64_t> {};

TEST_P(WideScenarios, KeepAllPromises) {
  SweepResult result = run_sweep({.first_seed = GetParam(),
                                  .seed_count = kSeedsPerTest,
                                  .has_checkpoints = GetParam() > 3 * kSeedsPerTest,
                                  .extensions = {true, true, true, true}});
  EXPECT_THAT(result.violations, IsEmpty());
  for (const char* name : {"network: stall", "backup: compared", "snapshot: contents checked"})
    EXPECT_GT(result.coverage[name], 0) << name;
}

INSTANTIATE_TEST_SUITE_P(FromSeed, WideScenarios,
                         testing::Range<uint64_t>(1, 4 * kSeedsPerTest, kSeedsPerTest));

TEST(Simulator, ProvisionalPagesKeepAllPromises) {
  SweepResult result =
      run_sweep({.seed_count = kSeedsPerTest,
                 .has_checkpoints = true,
                 .extensions = {.has_array_programs = true, .has_page_orders = true}});
  EXPECT_THAT(result.violations, IsEmpty());
  for (const char* name : {"order: provisional page", "order: row size"})
    EXPECT_GT(result.coverage[name], 0) << name;
}

TEST(Simulator, ReusedAddressesKeepAllPromises) {
  for (const bool has_replays : {false, true}) {
    SweepResult result = run_sweep({.seed_count = kSeedsPerTest,
                                    .has_checkpoints = has_replays,
                                    .has_replay_replication = has_replays,
                                    .extensions = {.has_link_stalls = true,
                                                   .has_array_programs = true,
                                                   .has_page_orders = has_replays,
                                                   .has_address_reuse = true}});
    EXPECT_THAT(result.violations, IsEmpty());
    EXPECT_GT(result.coverage["region: address reused"], 0);
  }
}

TEST(Simulator, NoRankLeavesTheBarrierOfAStop) {
  SweepResult result = run_sweep({.seed_count = kSeedsPerTest,
                                  .has_conditions_and_snapshots = true,
                                  .has_snapshot_stops = true});
  EXPECT_THAT(result.violations, IsEmpty());
  EXPECT_GT(result.coverage["snapshot: stop"], 0);
}

TEST(TimedAcquire, KeepsAllPromisesWithCheckpointsAndStalls) {
  SweepResult result = run_sweep({.seed_count = 20,
                                  .has_conditions_and_snapshots = true,
                                  .has_checkpoints = true,
                                  .extensions = {true, true, true, true}});
  EXPECT_THAT(result.violations, IsEmpty());
  for (const char* name : {"LockProbe", "network: stall", "worker: acquire timed out"})
    EXPECT_GT(result.coverage[name], 0) << name;
}

TEST(Simulator, ReachesEveryMessageTypeAndRareBranch) {
  std::vector<std::string_view> names = get_alternative_names<Message>();
  names.insert(names.end(), {"zombie: late Committed",
                             "zombie: late Granted",
                             "membership: skipped epoch",
                             "membership: new epoch during recovery",
                             "membership: under-replicated epoch",
                             "membership: crash during a swap",
                             "membership: rejected swap",
                             "copy: commit during a copy",
                             "copy: fetch in a degraded epoch",
                             "node: evicted pages",
                             "node: migrated pages",
                             "node: prepared diffs",
                             "node: confirmed pages",
                             "node: pushed pages",
                             "node: patched pages",
                             "node: pages patched with deltas",
                             "node: patches without a copy",
                             "node: reordered local diffs",
                             "node: deferred refreshes",
                             "backup: diffs without an echo",
                             "backup: copied pages",
                             "backup: copied later commits",
                             "checked: rejected by a home",
                             "checked: mismatch in a cache",
                             "checked: crash while prepared",
                             "checkpoint: disk full",
                             "checkpoint: slow disk",
                             "checkpoint: input log copied",
                             "checkpoint: part of a commit",
                             "checkpoint: acquire interrupted for a move",
                             "checkpoint: unprotected worker",
                             "replay: from an interval checkpoint",
                             "replay: holds a lock",
                             "replay: claims a reserved lock",
                             "replay: failed",
                             "replay: missed",
                             "replay: rank moved",
                             "read: proves a commit",
                             "read: proves a discard",
                             "worker: killed by its node",
                             "worker: acquire timed out",
                             "worker: region freed",
                             "worker: merged into a dirty page",
                             "worker: twin from Area::twin",
                             "worker: source discarded before the copy"});
  // The sweeps take over ten minutes of CPU time under AddressSanitizer.
  constexpr unsigned kJobCount = 8;
  // One seed in 160 reaches the rarest branch, and any change of the protocol changes which ones.
  SweepResult basic = run_sweep({5001, 10 * kSeedsPerTest, kJobCount});
  EXPECT_THAT(basic.violations, IsEmpty());
  SweepResult extended = run_sweep(
      {.seed_count = kSeedsPerTest, .job_count = kJobCount, .has_conditions_and_snapshots = true});
  EXPECT_THAT(extended.violations, IsEmpty());
  EXPECT_GT(extended.coverage["snapshot: completed"], 0);
  SweepResult replayed =
      run_sweep({.seed_count = 4 * kSeedsPerTest, .job_count = kJobCount, .has_checkpoints = true});
  EXPECT_THAT(replayed.violations, IsEmpty());
  SweepResult unsent = run_sweep(
      {.seed_count = 4 * kSeedsPerTest, .job_count = kJobCount, .has_replay_replication = true});
  EXPECT_THAT(unsent.violations, IsEmpty());
  for (const char* name :
       {"unsent: pages", "unsent: resent pages", "unsent: rebuilt pages", "unsent: failed audit",
        "unsent: unreproducible event", "unsent: pages from a worker's replay",
        "unsent: replay across epochs", "AuditRequest", "AuditResult"}) {
    EXPECT_GT(unsent.coverage[name], 0) << name;
    std::erase(names, name);
  }
  SweepResult automatic = run_sweep(
      {.seed_count = 4 * kSeedsPerTest, .job_count = kJobCount, .has_automatic_replication = true});
  EXPECT_THAT(automatic.violations, IsEmpty());
  for (const char* name : {"unsent: rebuilt pages", "LossToleranceReport", "LossToleranceResult",
                           "SubtreeFinished", "JobFinished"}) {
    EXPECT_GT(automatic.coverage[name], 0) << name;
    std::erase(names, name);
  }
  SweepResult surveyed =
      run_sweep({.seed_count = kSeedsPerTest,
                 .job_count = kJobCount,
                 .extensions = {.has_link_stalls = true, .has_first_touch_surveys = true}});
  EXPECT_THAT(surveyed.violations, IsEmpty());
  for (const char* name : {"FirstTouch", "RegionPlacement", "placement: unequal parts"}) {
    EXPECT_GT(surveyed.coverage[name], 0) << name;
    std::erase(names, name);
  }
  for (const std::string_view name : names) {
    EXPECT_GT(basic.coverage[name] + extended.coverage[name] + replayed.coverage[name], 0) << name;
  }
}

TEST(Simulator, KeepsItsPromisesWithExclusivePages) {
  SweepResult result = run_sweep({.seed_count = 400,
                                  .job_count = 8,
                                  .has_exclusive_pages = true,
                                  .extensions = {.has_worker_stalls = true}});
  EXPECT_THAT(result.violations, IsEmpty());
  for (const char* name :
       {"exclusive: untracked write", "exclusive: returned in a commit",
        "exclusive: returned in a barrier", "exclusive: recall ignored", "exclusive: timeouts",
        "exclusive: read-ahead refused", "exclusive: hash verified"}) {
    EXPECT_GT(result.coverage[name], 0) << name;
  }
}

TEST(Simulator, KeepsItsPromisesWithPredictedDiffs) {
  SweepResult result = run_sweep({.seed_count = 2 * kSeedsPerTest, .has_prediction = true});
  EXPECT_THAT(result.violations, IsEmpty());
  for (const char* name : {"stencil: predicted diffs", "stencil: input diffs",
                           "stencil: batches with missing diffs"}) {
    EXPECT_GT(result.coverage[name], 0) << name;
  }
}

TEST(Simulator, RepeatsARunExactly) {
  const auto record_trace = [](uint64_t seed) {
    testing::internal::CaptureStdout();
    run_simulation(generate_scenario(seed), seed, stdout);
    return testing::internal::GetCapturedStdout();
  };
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_TRUE(record_trace(seed) == record_trace(seed)) << "seed " << seed;
    const Scenario scenario = generate_scenario(seed);
    testing::internal::CaptureStdout();
    const Coverage traced_coverage = run_simulation(scenario, seed, stdout).coverage;
    EXPECT_THAT(testing::internal::GetCapturedStdout(), testing::HasSubstr("enters epoch 1"));
    EXPECT_EQ(traced_coverage, run_simulation(scenario, seed).coverage) << "seed " << seed;
  }
}

// The same seeds pass without the defect, in RandomScenarios.
void expect_detection(Defect defect, const std::string& violation_pattern) {
  EXPECT_THAT(run_sweep({1, 2 * kSeedsPerTest, 2, defect}).violations,
              Contains(Pair(testing::_, ContainsRegex(violation_pattern))));
}

TEST(BrokenProtocol, EarlyAcknowledgementIsDetected) {
  expect_detection(Defect::early_acknowledgement, "^P1, P5: .* before node . had the log");
}

TEST(BrokenProtocol, PartialCommitIsDetected) {
  expect_detection(Defect::partial_commit, "^P2: process .* read");
}

// With random faults, other checks nearly always report this defect first.
TEST(BrokenProtocol, MissingFencingIsDetected) {
  std::vector<std::string> violations;
  for (uint64_t seed = 1; seed <= 2 * kSeedsPerTest; ++seed) {
    Scenario scenario = generate_scenario(seed);
    scenario.faults = {{FaultKind::false_eviction, "Granted", seed % 16 + 1}};
    scenario.timing.membership_delay = 5;
    scenario.defect = Defect::no_fencing;
    violations.push_back(run_simulation(scenario, seed).violation);
  }
  EXPECT_THAT(violations, Contains(ContainsRegex("^fencing: ")));
}

TEST(BrokenProtocol, UnorderedReplayIsDetected) {
  expect_detection(Defect::unordered_replay, "^P2: process .* read");
}

TEST(BrokenProtocol, MissingWriteNoticesAreDetected) {
  expect_detection(Defect::missing_write_notices, "^P2: process .* read");
}

TEST(BrokenProtocol, UnguardedEvictionIsDetected) {
  expect_detection(Defect::unguarded_eviction, "^P1: the delayed swap .* discards the last copy");
}

TEST(BrokenProtocol, IgnoredDegradationIsDetected) {
  expect_detection(Defect::ignored_degradation, "^P5: .* got Granted");
}

}  // namespace
}  // namespace tidemark::simulator
