#include <gmock/gmock.h>

#include "node/memory/memory_policy.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;
using testing::Optional;

constexpr uint64_t kMebibyte = 1 << 20;

// A node with 2 of 8 ranks and 4 replicas of 32 MiB. Of its limit, 912 MiB are usable. A failure
// adds 1 rank and 2 replicas, for which clean pages leave 160 MiB.
class MemoryPolicy : public testing::Test {
 protected:
  MemoryDecision decide_limits() const { return decide_memory_limits(budget_, state_); }
  std::pair<uint64_t, uint64_t> get_hard_and_soft_mib() const {
    const PoolLimits limits = decide_limits().limits;
    return {limits.hard_bytes / kMebibyte, limits.soft_bytes / kMebibyte};
  }

  MemoryBudget budget_{1024 * kMebibyte};
  MemoryState state_{
      .shape = {256 * kMebibyte, 8, 2, 4}, .load = {2, 4}, .resident_heap_bytes = 24 * kMebibyte};
};

TEST_F(MemoryPolicy, PoolExcludesReplicasThatAreNotYetWritten) {
  EXPECT_THAT(get_hard_and_soft_mib(), testing::Pair(784, 624));
  EXPECT_EQ(decide_limits().limits.max_mirrored_bytes, 64 * kMebibyte);
  state_.stored_bytes = 200 * kMebibyte;
  EXPECT_THAT(get_hard_and_soft_mib(), testing::Pair(712, 552));
}

// Each of the 2 backups needs 32 MiB of pages, 64 MiB of copies and 8 MiB of tables.
TEST_F(MemoryPolicy, CleanPagesLeaveRoomForAudits) {
  state_.shape.has_detached_replays = true;
  EXPECT_THAT(get_hard_and_soft_mib(), testing::Pair(784, 624 - 208));
}

TEST_F(MemoryPolicy, AuditsOfRegionsCopyThePrivateMemory) {
  state_.shape.has_detached_replays = state_.has_region_audits = true;
  state_.untracked_child_bytes = 50 * kMebibyte;
  EXPECT_THAT(get_hard_and_soft_mib(), testing::Pair(784, 624 - 208 - 2 * 50));
}

TEST_F(MemoryPolicy, RecoveryUsesTheMemoryThatCleanPagesLeft) {
  state_.is_transitional = true;
  state_.load = {3, 6};
  EXPECT_THAT(get_hard_and_soft_mib(), testing::Pair(720, 720));
}

TEST_F(MemoryPolicy, PrivateMemoryDisplacesOnlyCleanPagesDownToAMinimum) {
  state_.untracked_child_bytes = 100 * kMebibyte;
  EXPECT_THAT(get_hard_and_soft_mib(), testing::Pair(784, 524));
  state_.untracked_child_bytes = 2000 * kMebibyte;
  EXPECT_THAT(get_hard_and_soft_mib(), testing::Pair(784, 98));
  EXPECT_EQ(decide_limits().failure_reason, std::nullopt);
}

TEST_F(MemoryPolicy, EtcdMemberIsCountedOnce) {
  state_.shape.has_several_hosts = true;
  EXPECT_THAT(get_hard_and_soft_mib(), testing::Pair(752, 592));
  state_.untracked_child_bytes = 42 * kMebibyte;
  EXPECT_THAT(get_hard_and_soft_mib(), testing::Pair(752, 582));
}

TEST_F(MemoryPolicy, AvailableMemoryOfTheMachineBoundsCleanPages) {
  state_.available_pool_bytes = 300 * kMebibyte;
  EXPECT_THAT(get_hard_and_soft_mib(), testing::Pair(784, 300));
}

TEST_F(MemoryPolicy, OnlyAllocatedHeapBeyondTheChargesReducesTheHardLimit) {
  state_.usage.mirrored_bytes = 50 * kMebibyte;
  EXPECT_FALSE(is_allocated_heap_relevant(budget_, state_));
  EXPECT_FALSE(decide_limits().is_heap_trimmable);
  state_.resident_heap_bytes = 274 * kMebibyte;
  EXPECT_TRUE(is_allocated_heap_relevant(budget_, state_));
  EXPECT_TRUE(decide_limits().is_heap_trimmable);
  EXPECT_THAT(get_hard_and_soft_mib(), testing::Pair(784, 424));
  state_.allocated_heap_bytes = 104 * kMebibyte;
  EXPECT_THAT(get_hard_and_soft_mib(), testing::Pair(754, 424));
}

TEST_F(MemoryPolicy, UncommittedDataBeyondTheToleranceEndsTheJob) {
  state_.usage.required_bytes = (784 + 64) * kMebibyte;
  EXPECT_EQ(decide_limits().failure_reason, std::nullopt);
  ++state_.usage.required_bytes;
  EXPECT_THAT(decide_limits().failure_reason, Optional(HasSubstr("raise --memory-limit")));
}

TEST_F(MemoryPolicy, ReplicasMayTakeTheSmallestPoolUnlessWorkersOccupyIt) {
  state_.stored_bytes = 880 * kMebibyte;
  EXPECT_EQ(decide_limits().failure_reason, std::nullopt);
  state_.usage.required_bytes = 21 * kMebibyte;
  EXPECT_THAT(decide_limits().failure_reason, Optional(HasSubstr("leaves nothing")));
}

TEST_F(MemoryPolicy, MappedSizeFollowsTheHeapAndDoesNotShrinkDuringARecovery) {
  state_.stored_bytes = 50 * kMebibyte;
  EXPECT_EQ(estimate_mapped_bytes(state_, kMebibyte, 4096 * kMebibyte, true), 100 * kMebibyte);
  EXPECT_EQ(estimate_mapped_bytes(state_, 0, 0, false), 256 * kMebibyte);
  state_.is_transitional = true;
  EXPECT_EQ(estimate_mapped_bytes(state_, 0, 0, true), 256 * kMebibyte);
}

TEST_F(MemoryPolicy, RootReportsTheRiskOfTheRegionsAndEachNodeThatOfItsRanks) {
  EXPECT_EQ(describe_recovery_risk(budget_, state_, true), std::nullopt);
  state_.shape.measured_rank_bytes = 300 * kMebibyte;
  EXPECT_THAT(describe_recovery_risk(budget_, state_, false),
              Optional(HasSubstr("each rank of node 0 takes 300 MiB")));
  state_.shape.mapped_bytes = 600 * kMebibyte;
  EXPECT_EQ(describe_recovery_risk(budget_, state_, false), std::nullopt);
  EXPECT_THAT(describe_recovery_risk(budget_, state_, true),
              Optional(testing::StartsWith("600 MiB of shared memory")));
}

// The 6 replicas and 3 ranks after a failure take 480 MiB, which leaves 144 MiB for each rank.
TEST_F(MemoryPolicy, PrivateMemoryThatFitsOnlyBeforeAFailureIsReported) {
  state_.lasting_child_bytes = (24 + 2 * 144) * kMebibyte;
  EXPECT_EQ(describe_recovery_risk(budget_, state_, false), std::nullopt);
  state_.lasting_child_bytes += 2 * kMebibyte;
  EXPECT_THAT(describe_recovery_risk(budget_, state_, false),
              Optional(HasSubstr("has 145 MiB of private memory, so 3 ranks may not fit")));
}

TEST_F(MemoryPolicy, OverloadIsExpectedBeforeJoiningReplicasArrive) {
  state_.load.shard_count = 26;
  EXPECT_FALSE(decide_limits().is_overload_expected);
  state_.shape.measured_rank_bytes = 41 * kMebibyte;
  EXPECT_TRUE(decide_limits().is_overload_expected);
  state_.shape.measured_rank_bytes = 0;
  state_.load.shard_count = 27;
  EXPECT_TRUE(decide_limits().is_overload_expected);
  EXPECT_EQ(decide_limits().failure_reason, std::nullopt);
}

// After the failure, each rank holds pages, twins and diffs of another home, each replica holds the
// diffs of all its pages, and migration has enlarged all shards as far as it may.
TEST_F(MemoryPolicy, EveryLimitThatTheForecastAcceptsHoldsTheLargestUseAfterAFailure) {
  state_.shape.has_several_hosts = state_.shape.has_snapshots = true;
  state_.load = state_.shape.get_load_after_failure();
  unsigned accepted_count = 0;
  for (uint64_t limit_mib = 64; limit_mib < 2048; limit_mib += 16) {
    budget_ = MemoryBudget(limit_mib * kMebibyte);
    if (!budget_.forecast_recovery(state_.shape).description.empty()) continue;
    ++accepted_count;
    const uint64_t shard_bytes = state_.shape.get_shard_bytes();
    state_.stored_bytes =
        state_.load.shard_count * (shard_bytes + budget_.get_max_shard_growth_bytes(state_.shape));
    EXPECT_LE(state_.load.rank_count * 3 * shard_bytes + state_.stored_bytes,
              decide_limits().limits.hard_bytes)
        << limit_mib;
  }
  EXPECT_GT(accepted_count, 50);
}

}  // namespace
}  // namespace tidemark::test
