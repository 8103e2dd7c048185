#include "etcd/managed/gossip_peers.h"

#include <gmock/gmock.h>

#include <set>

namespace tidemark::etcd {
namespace {

// The peers are random. With this many rounds, the chance of missing one is below 1e-20.
constexpr int kRoundCount = 10'000;

GossipPeers create_peers(uint32_t node_count, NodeId self) {
  std::vector<NodeId> nodes(node_count);
  for (uint32_t index = 0; index < node_count; ++index) nodes[index] = NodeId{index};
  return {nodes, self};
}

std::set<NodeId> run_rounds(GossipPeers& peers, bool do_exchanges_fail) {
  std::set<NodeId> contacted_nodes;
  for (int round = 0; round < kRoundCount; ++round) {
    for (const NodeId peer : peers.select_peers()) {
      contacted_nodes.insert(peer);
      if (do_exchanges_fail) peers.replace_peer(peer);
    }
  }
  return contacted_nodes;
}

TEST(GossipPeers, SmallJobUsesAllOtherNodes) {
  for (const uint32_t node_count : {1, 2, 32}) {
    GossipPeers peers = create_peers(node_count, NodeId{0});
    EXPECT_EQ(run_rounds(peers, true).size(), node_count - 1);
  }
}

TEST(GossipPeers, LargeJobKeepsItsSuccessorAndFewOthersWhileTheyAnswer) {
  GossipPeers peers = create_peers(1000, NodeId{999});
  EXPECT_THAT(run_rounds(peers, false),
              testing::AllOf(testing::SizeIs(4), testing::Contains(NodeId{0})));
}

TEST(GossipPeers, FailedExchangesLeadToEveryOtherNode) {
  GossipPeers peers = create_peers(100, NodeId{7});
  EXPECT_THAT(run_rounds(peers, true),
              testing::AllOf(testing::SizeIs(99), testing::Not(testing::Contains(NodeId{7}))));
}

}  // namespace
}  // namespace tidemark::etcd
