#include <gmock/gmock.h>

#include "membership/cluster.h"
#include "protocol/types/member_tree.h"

namespace tidemark::membership {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kNodeCount = 400;
constexpr Duration kContactDelay = 5s;

ClusterOptions create_options() {
  return {.layout = create_layout(kNodeCount, kNodeCount, 2, 0, 1), .start_timeout = 60s};
}

void record_count(const std::string& name, size_t count) {
  testing::Test::RecordProperty(name, static_cast<int>(count));
}

TEST(Scale, FormationWithSlowFirstContactsUsesFewLinksAndEvictsNobody) {
  Cluster cluster(create_options());
  cluster.set_max_contact_delay(kContactDelay);
  for (uint32_t index = kNodeCount; index-- > 0;) {
    cluster.start_node(index);
    cluster.run_for(10ms);
  }
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 30s));
  cluster.run_for(10s);
  record_count("link_count", cluster.get_link_count());
  record_count("coordinator_peer_count", cluster.count_peers(0));
  record_count("store_call_count", cluster.get_store_call_count());
  EXPECT_THAT(cluster.get_warnings(), IsEmpty());
  EXPECT_LE(cluster.get_link_count(), 2 * kNodeCount);
  EXPECT_LE(cluster.count_peers(0), 10);
  EXPECT_LT(cluster.get_store_call_count(), kNodeCount / 2);
}

TEST(Scale, MajorityStartsWithoutTheInnerNodesOfTheTree) {
  Cluster cluster(create_options());
  for (uint32_t index = 60; index < kNodeCount; ++index) cluster.start_node(index);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 61s));
  EXPECT_EQ(cluster.get_configuration().members.size(), kNodeCount - 60);
  // The coordinator must try all 60 lower nodes, but few higher ones contact it.
  EXPECT_LT(cluster.count_peers(60), 60 + 40);
}

TEST(Scale, SlowFirstContactsOfTheProtocolEvictNobody) {
  Cluster cluster(create_options());
  cluster.start_job();
  cluster.set_max_contact_delay(kContactDelay);
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    cluster.require_link(index, (index + 37) % kNodeCount);
  }
  cluster.run_for(15s);
  EXPECT_THAT(cluster.get_warnings(), IsEmpty());
}

TEST(Scale, FailedNodeWithManyPeersCostsFewNewLinks) {
  for (const bool is_killed : {false, true}) {
    for (const uint32_t failed : {0, 3}) {
      Cluster cluster(create_options());
      cluster.start_job();
      for (uint32_t index = 10; index < kNodeCount; ++index) cluster.require_link(index, failed);
      cluster.run_for(100ms);
      const size_t link_count = cluster.get_link_count();
      is_killed ? cluster.kill_node(failed) : cluster.destroy_node(failed);
      ASSERT_TRUE(cluster.run_until([&] { return cluster.get_records().size() > 1; }, 2200ms));
      ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 1s));
      record_count("new_link_count", cluster.get_link_count() - link_count);
      EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(failed));
      EXPECT_LT(cluster.get_link_count() - link_count, 80);
    }
  }
}

TEST(Scale, EvictionSendsFewWholeRecords) {
  Cluster cluster(create_options());
  cluster.start_job();
  const auto count_whole_records = [&] {
    uint64_t count = 0;
    for (uint32_t index = 0; index < kNodeCount; ++index) {
      count += cluster.get_history(index).whole_record_count;
    }
    return count;
  };
  const uint64_t initial_count = count_whole_records();
  cluster.kill_node(3);
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.is_settled());
  EXPECT_EQ(cluster.get_configuration().epoch, Epoch{4});
  // Only a node that is two records behind needs one.
  EXPECT_LT(count_whole_records() - initial_count, kNodeCount / 20);
}

TEST(Scale, InvestigationOverSlowFirstContactsEvictsOnlyTheFailedNode) {
  Cluster cluster(create_options());
  cluster.start_job();
  cluster.run_for(31s);
  cluster.set_max_contact_delay(kContactDelay);
  cluster.destroy_node(200);
  cluster.run_for(30s);
  EXPECT_TRUE(cluster.is_settled());
  EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(200));
  EXPECT_EQ(cluster.get_configuration().epoch, Epoch{4});
}

TEST(Scale, ResultReachesAllNodesOverSlowFirstContacts) {
  Cluster cluster(create_options());
  cluster.start_job();
  cluster.set_max_contact_delay(2 * kContactDelay);
  cluster.get_machine(333).end_job({7, "finished"});
  cluster.run_for(15s);
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    ASSERT_EQ(cluster.get_history(index).result, (JobResult{7, "finished"})) << "node " << index;
  }
}

TEST(Scale, FailedLinkAndFailedHostAreResolvedAfterTheContactGrace) {
  Cluster cluster({.layout = create_layout(64, 64, 2, 0, 8), .rejoins = false});
  cluster.start_job();
  cluster.require_link(3, 40);
  cluster.block_link(3, 40);
  cluster.run_for(5s);
  EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(40));
  for (uint32_t index = 16; index < 24; ++index) cluster.destroy_node(index);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 8s));
  EXPECT_THAT(cluster.get_absent_nodes(), testing::SizeIs(9));
}

// Parameter: the number of hosts, each with four nodes.
class SilentHost : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(HostCounts, SilentHost, testing::Values(3, 8, 40));

TEST_P(SilentHost, IsEvictedInOneEpochAfterOneTimeout) {
  const uint32_t node_count = 4 * GetParam();
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Cluster cluster({.layout = create_layout(node_count, node_count, 2, 0, 4), .seed = seed});
    cluster.start_job();
    cluster.run_for(1s + 23ms * seed);
    const uint32_t first = 4 * ((seed - 1) % GetParam());
    for (uint32_t index = first; index < first + 4; ++index) cluster.destroy_node(index);
    const Duration start_time = cluster.get_time();
    ASSERT_TRUE(cluster.run_until([&] { return !cluster.get_absent_nodes().empty(); }, 2500ms));
    record_count("eviction_ms", to_milliseconds(cluster.get_time() - start_time));
    EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(first, first + 1, first + 2, first + 3))
        << "seed " << seed;
  }
}

TEST(Scale, SilentNodeOverSlowFirstContactsLeavesTheRestOfItsHostInTheJob) {
  Cluster cluster({.layout = create_layout(160, 160, 2, 0, 4)});
  cluster.start_job();
  cluster.run_for(31s);
  cluster.set_max_contact_delay(3s);
  cluster.destroy_node(80);
  cluster.run_for(30s);
  EXPECT_TRUE(cluster.is_settled());
  EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(80));
}

TEST(Scale, StallsShorterThanTheTimeoutEvictNobodyAlthoughProbesHaveNoConnection) {
  Cluster cluster(create_options());
  cluster.start_job();
  cluster.drop_datagrams(20, 150);
  for (const Duration length : {1500ms, 800ms, 1800ms, 1500ms, 1500ms}) {
    cluster.set_congestion(20, 150, true);
    cluster.run_for(length);
  }
  cluster.set_congestion(20, 150, false);
  cluster.run_for(15s);
  EXPECT_THAT(cluster.get_warnings(), IsEmpty());
}

TEST(Scale, NodeWithoutAMajorityIsEvictedOnItsOwnReportOfAStall) {
  constexpr uint32_t kFaultyNode = 150;
  Cluster cluster(create_options());
  cluster.start_job();
  cluster.require_link(kFaultyNode, 20);
  cluster.run_for(100ms);
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    if (index + 1 < kFaultyNode || index > kFaultyNode + 1) cluster.block_link(kFaultyNode, index);
  }
  EXPECT_TRUE(cluster.run_until([&] { return !cluster.get_absent_nodes().empty(); }, 3200ms));
  EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(kFaultyNode));
}

// Parameter: the percentage of its peers that a node loses. Its ring neighbours are not among them.
class PartialConnectivity : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Percentages, PartialConnectivity, testing::Values(5, 30, 60, 90));

TEST_P(PartialConnectivity, CostsOneEvictionAfterOneTimeout) {
  constexpr uint32_t kFaultyNode = 150;
  Cluster cluster(create_options());
  cluster.start_job();
  for (uint32_t index = 0; index < kNodeCount; index += 4) {
    cluster.require_link(kFaultyNode, index);
    cluster.require_link(index, kFaultyNode);
  }
  cluster.run_for(100ms);
  std::mt19937_64 random(GetParam());
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    if (random() % 100 >= GetParam() || (index + 1 >= kFaultyNode && index <= kFaultyNode + 1))
      continue;
    cluster.block_link(kFaultyNode, index);
    cluster.block_link(index, kFaultyNode);
  }
  const Duration start_time = cluster.get_time();
  EXPECT_TRUE(cluster.run_until([&] { return !cluster.get_absent_nodes().empty(); }, 2300ms));
  record_count("eviction_ms", to_milliseconds(cluster.get_time() - start_time));
  cluster.run_for(8s);
  EXPECT_THAT(cluster.get_absent_nodes(), ElementsAre(kFaultyNode));
  EXPECT_EQ(cluster.get_configuration().epoch, Epoch{4})
      << testing::PrintToString(cluster.get_warnings());
  cluster.heal_links();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }, 4s));
}

std::set<std::pair<NodeId, NodeId>> list_tree_links(const Configuration& configuration) {
  const MemberTree tree(configuration);
  EXPECT_EQ(tree.get_node(0), configuration.get_primary(configuration.get_metadata_shard()));
  std::set<std::pair<NodeId, NodeId>> links;
  for (const Member& member : configuration.members) {
    const size_t position = tree.get_position(member.node);
    EXPECT_EQ(tree.get_node(position), member.node);
    if (position == 0) continue;
    const NodeId parent = tree.get_node((position - 1) / kTreeFanOut);
    links.insert(std::minmax(member.node, parent));
  }
  return links;
}

TEST(MemberTree, EvictionChangesFewLinks) {
  const JobLayout layout = create_layout(1000, 1000);
  std::vector<Member> members;
  members.reserve(1000);
  for (uint32_t index = 0; index < 1000; ++index) members.push_back({NodeId{index}, 1});
  Configuration configuration = plan_initial_configuration(layout, members);
  for (const uint32_t index : {0, 500, 999, 77}) {
    const auto old_links = list_tree_links(configuration);
    configuration = plan_change(layout, configuration, {.evicted_nodes = {NodeId{index}}}).value();
    configuration = plan_completed_copies(layout, configuration, true);
    auto links = list_tree_links(configuration);
    std::erase_if(links, [&](const auto& link) { return old_links.contains(link); });
    EXPECT_LE(links.size(), 3 * (kTreeFanOut + 1)) << "node " << index;
  }
}

}  // namespace
}  // namespace tidemark::membership
