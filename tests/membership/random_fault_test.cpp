#include <gmock/gmock.h>

#include <cstdlib>

#include "membership/cluster.h"

namespace tidemark::membership {
namespace {

// TIDEMARK_MEMBERSHIP_SEEDS lengthens the test.
uint64_t get_seed_count() {
  const char* text = std::getenv("TIDEMARK_MEMBERSHIP_SEEDS");
  return text == nullptr ? 300 : std::stoull(text);
}

void inject_fault(Cluster& cluster, std::mt19937_64& random, uint32_t node_count,
                  bool can_lose_nodes, bool is_rejecting) {
  const uint32_t index = random() % node_count;
  const uint32_t other = (index + 1 + random() % (node_count - 1)) % node_count;
  switch (random() % (can_lose_nodes ? 11 : 8)) {
    case 0:
      return cluster.pause_node(index, random() % 6000 * 1ms);
    case 1:
      return cluster.isolate_nodes({index}, is_rejecting);
    case 2:
      return cluster.isolate_nodes({index, other}, is_rejecting);
    case 3:
      cluster.require_link(index, other);
      return cluster.block_link(index, other, is_rejecting);
    case 4:
      return cluster.set_store_state(std::array{StoreState::hung, StoreState::delaying_swaps,
                                                StoreState::failing}[random() % 3]);
    case 5:
      return cluster.set_store_state(StoreState::available);
    case 6:
      return cluster.heal_links();
    case 7:
      if (const auto& adopted = cluster.get_history(index).configuration;
          adopted && cluster.is_running(index)) {
        cluster.get_machine(index).report_worker_failure(Rank{0}, adopted->shards[0].incarnation);
      }
      return;
    case 8:
      return cluster.kill_node(index);
    case 9:
      return cluster.destroy_node(index);
    default:
      return cluster.start_node(index);
  }
}

// With `is_rejecting`, each node has its own host, and blocked links refuse connections.
void run_random_faults(uint64_t seed, bool is_rejecting = false) {
  SCOPED_TRACE("seed " + std::to_string(seed));
  std::mt19937_64 random(seed);
  const uint32_t node_count = 2 + random() % 14;
  const uint32_t worker_count = 1 + random() % 30;
  const uint32_t replica_count = 2 + random() % 2;
  const uint32_t spare_count = random() % (node_count / 2);
  const bool can_lose_nodes = seed % 2 == 0;
  Cluster cluster({.layout = create_layout(node_count, worker_count, replica_count, spare_count,
                                           is_rejecting ? 1 : node_count),
                   .seed = seed,
                   .start_timeout = 600s});
  cluster.start_job();
  for (int round = 0; round < 12; ++round) {
    inject_fault(cluster, random, node_count, can_lose_nodes, is_rejecting);
    // With every third seed, one node also pauses repeatedly for less than the timeout.
    if (seed % 3 == 0) cluster.pause_node(seed / 3 % node_count, 700ms);
    cluster.run_for(random() % 3000 * 1ms);
  }
  cluster.heal_links();
  cluster.set_store_state(StoreState::available);
  for (uint32_t index = 0; index < node_count; ++index) {
    if (!cluster.is_running(index) && !cluster.get_history(index).result) cluster.start_node(index);
  }
  cluster.run_for(8s);

  const auto find_failure = [&]() -> std::optional<JobResult> {
    for (uint32_t index = 0; index < node_count; ++index) {
      if (cluster.get_history(index).result) return cluster.get_history(index).result;
    }
    return std::nullopt;
  };
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled() || find_failure(); }, 120s));
  if (const auto failure = find_failure()) {
    ASSERT_TRUE(can_lose_nodes) << failure->reason;
    EXPECT_THAT(failure->reason, testing::HasSubstr("every copy of shard"));
    return;
  }
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.is_settled());
  EXPECT_EQ(cluster.get_configuration().state, JobState::active);
  cluster.get_machine(random() % node_count).end_job({0, ""});
  cluster.run_for(200ms);
  for (uint32_t index = 0; index < node_count; ++index) {
    EXPECT_EQ(cluster.get_history(index).result, (JobResult{0, ""}));
  }
}

TEST(RandomFaults, JobRecoversAfterHealingOrReportsALostShard) {
  for (uint64_t seed = 0; seed < get_seed_count() && !HasFailure(); ++seed) run_random_faults(seed);
}

TEST(RandomFaults, RejectingFirewallsLoseNoShard) {
  for (uint64_t index = 0; index < get_seed_count() / 2 && !HasFailure(); ++index) {
    run_random_faults(2 * index + 1, /*is_rejecting=*/true);
  }
}

TEST(RandomFaults, ProxiesCauseNoEvictionBeforeTheEndOfALease) {
  for (uint64_t seed = 0; seed < get_seed_count() / 2 && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    std::mt19937_64 random(seed);
    const uint32_t node_count = 3 + random() % 10;
    Cluster cluster({.layout = create_layout(node_count, node_count, 2 + random() % 2, 0, 1),
                     .seed = seed,
                     .start_timeout = 600s});
    cluster.start_job();
    for (int round = 0; round < 8; ++round) {
      const uint32_t index = random() % node_count;
      for (uint32_t other = 0; other < node_count; ++other) {
        if (other != index && random() % 4 != 0) cluster.close_link(index, other);
      }
      cluster.run_for(random() % 2000 * 1ms);
      inject_fault(cluster, random, node_count, /*can_lose_nodes=*/false, /*is_rejecting=*/true);
      if (random() % 4 != 0) cluster.heal_links();
      cluster.run_for(random() % 3000 * 1ms);
    }
  }
}

// The firewall begins before the waiting node has an idle connection to the last copy.
TEST(RandomFaults, WaitingNodeTakesNoRefusalForALoss) {
  run_random_faults(427, /*is_rejecting=*/true);
}

// Two isolated nodes renew each other's leases until just before their common shard moves.
TEST(RandomFaults, LeaseFromAShardThatHasMovedExpiresBeforeTheEviction) { run_random_faults(456); }

TEST(RandomFaults, ThousandNodesHaveBoundedTrafficAndNoCascade) {
  constexpr uint32_t kNodeCount = 1000;
  Cluster cluster({create_layout(kNodeCount, kNodeCount)});
  cluster.start_job();
  // Node 0 is the coordinator and the root of the tree, and node 500 a busy lock manager.
  for (uint32_t index = 1; index < kNodeCount; index += 10) cluster.require_link(index, 500);
  cluster.destroy_node(0);
  cluster.pause_node(500, 4s);
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.get_absent_nodes().empty(); }, 2200ms));
  EXPECT_THAT(cluster.get_absent_nodes(), testing::ElementsAre(0, 500));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 5s));
  EXPECT_EQ(cluster.get_configuration().epoch, Epoch{6});
  cluster.get_machine(777).end_job({0, ""});
  cluster.run_for(100ms);

  std::vector<uint64_t> message_counts;
  for (uint32_t index = 1; index < kNodeCount; ++index) {
    EXPECT_EQ(cluster.get_history(index).result, (JobResult{0, ""}));
    message_counts.push_back(cluster.get_history(index).message_count);
  }
  std::sort(message_counts.begin(), message_counts.end());
  const double seconds = to_seconds(cluster.get_time());
  const double median_rate = message_counts[message_counts.size() / 2] / seconds;
  const double max_rate = message_counts.back() / seconds;
  RecordProperty("median_messages_per_second", static_cast<int>(median_rate));
  RecordProperty("max_messages_per_second", static_cast<int>(max_rate));
  EXPECT_LT(median_rate, 100);
  EXPECT_LT(max_rate, 400);
}

}  // namespace
}  // namespace tidemark::membership
