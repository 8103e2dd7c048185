#include "etcd/managed/redundancy.h"

#include <gmock/gmock.h>

namespace tidemark::etcd {
namespace {

using testing::ElementsAre;

std::vector<NodeId> create_nodes(const std::vector<uint32_t>& indices) {
  std::vector<NodeId> nodes;
  nodes.reserve(indices.size());
  for (const uint32_t index : indices) nodes.push_back(NodeId{index});
  return nodes;
}

ClusterView create_view(const std::vector<uint32_t>& voters) {
  ClusterView view{"cluster", 1};
  for (const NodeId node : create_nodes(voters)) view.members.push_back({{node, "first"}});
  return view;
}

bool must_wait(const ClusterView& view, const std::vector<uint32_t>& job_members) {
  ManagedEtcdOptions options{.first_port = 7000};
  for (int host = 1; host <= 6; ++host) {
    options.addresses.push_back({"127.0.0." + std::to_string(host)});
  }
  const std::vector<NodeId> nodes = create_nodes(job_members);
  return can_restore_redundancy(ClusterLayout(options), view, {nodes.begin(), nodes.end()}, nodes);
}

TEST(RedundancyTest, WaitsForRemovalWithoutReplacement) {
  EXPECT_TRUE(must_wait(create_view({2, 3, 4, 5}), {3, 4, 5}));
  EXPECT_TRUE(must_wait(create_view({1, 2, 3, 4, 5}), {3, 4, 5}));
  EXPECT_FALSE(must_wait(create_view({3, 4, 5}), {3, 4, 5}));
}

TEST(RedundancyTest, WaitsForThirdVoterOnlyIfThirdHostExists) {
  EXPECT_TRUE(must_wait(create_view({0, 1, 2}), {1, 2, 3}));
  EXPECT_TRUE(must_wait(create_view({1, 2}), {1, 2, 3}));
  EXPECT_FALSE(must_wait(create_view({0, 1, 2}), {1, 2}));
}

TEST(RedundancyTest, DoesNotWaitWhileOneMoreFailureIsSurvived) {
  EXPECT_FALSE(must_wait(create_view({0, 1, 2, 3, 4}), {1, 2, 3, 4, 5}));
}

TEST(RedundancyTest, WaitsUntilAnyDomainMayFailIfHostsAllowIt) {
  ManagedEtcdOptions options{.first_port = 7000, .domain_indices = {0, 0, 1, 1, 1, 2, 2}};
  for (int host = 1; host <= 7; ++host)
    options.addresses.push_back({"127.0.0." + std::to_string(host)});
  const auto must_spread = [&](const std::vector<uint32_t>& voters,
                               const std::vector<uint32_t>& job_members) {
    const std::vector<NodeId> nodes = create_nodes(job_members);
    return can_spread_voters(ClusterLayout(options), create_view(voters),
                             {nodes.begin(), nodes.end()}, nodes);
  };
  EXPECT_TRUE(must_spread({0, 1, 2, 3, 5}, {0, 1, 2, 3, 4, 6}));
  EXPECT_TRUE(must_spread({0, 1, 2, 3}, {0, 1, 2, 3, 4, 6}));
  EXPECT_FALSE(must_spread({0, 1, 2, 3, 6}, {0, 1, 2, 3, 4, 6}));
  EXPECT_FALSE(must_spread({0, 1, 2, 3, 5}, {0, 1, 2, 3, 4}));
  EXPECT_FALSE(must_spread({0, 2, 3, 4, 5}, {0, 2, 3, 4, 5}));
}

TEST(RedundancyTest, FailedLearnerMayHaveBeenPromoted) {
  ClusterView view = create_view({0, 1, 2, 3});
  view.members.back().is_learner = true;
  EXPECT_TRUE(must_wait(view, {0, 1, 2}));
  EXPECT_FALSE(must_wait(view, {0, 1, 2, 3}));
}

TEST(RedundancyTest, ContactsOverrideJobMembership) {
  ClusterState state(NodeId{5});
  const ClusterView view = create_view({0, 1, 2});
  const std::vector<NodeId> job_members = create_nodes({1, 2, 5});
  state.record_contact({.identity = {NodeId{0}, "first"}});
  state.set_job_members(1, job_members);
  EXPECT_THAT(state.find_live_nodes(view, job_members), ElementsAre(NodeId{1}, NodeId{2}));

  // The evicted node has woken up, and a member of the job has lost its etcd process.
  state.record_contact({.identity = {NodeId{0}, "first"}});
  state.record_contact({.identity = {NodeId{1}, "second"}});
  EXPECT_THAT(state.find_live_nodes(view, job_members), ElementsAre(NodeId{0}, NodeId{2}));
}

TEST(RedundancyTest, EvictedNodeIsLiveIfAnotherJobMemberReachesIt) {
  const ClusterView view = create_view({0, 1, 2});
  const std::vector<NodeId> job_members = create_nodes({4, 5});
  ClusterState peer_state(NodeId{4});
  peer_state.merge_view(view);
  peer_state.set_job_members(1, job_members);
  peer_state.record_contact({.identity = {NodeId{2}, "first"}});
  ClusterState state(NodeId{5});
  state.record_contact(peer_state.get_status());
  EXPECT_THAT(state.find_live_nodes(view, job_members), ElementsAre(NodeId{2}));
}

TEST(RedundancyTest, ReportFromEarlierConfigurationDoesNotMakeEvictedVoterLive) {
  const ClusterView view = create_view({1, 2, 3});
  const std::vector<NodeId> job_members = create_nodes({0, 1, 2});
  ClusterState peer_state(NodeId{1});
  peer_state.adopt_identity(view.members.front().identity);
  peer_state.merge_view(view);
  peer_state.set_job_members(1, job_members);
  peer_state.record_contact({.identity = {NodeId{3}, "first"}});
  const NodeStatus report = peer_state.get_status();
  ClusterState state(NodeId{0});
  state.set_job_members(1, job_members);
  state.record_contact(report);
  EXPECT_THAT(state.find_live_nodes(view, job_members), testing::Contains(NodeId{3}));

  // Node 3 rejoins and crashes. The report is stored, and then arrives again from a lagging peer.
  state.set_job_members(2, create_nodes({0, 1, 2, 3}));
  EXPECT_THAT(state.find_live_nodes(view, job_members), ElementsAre(NodeId{1}, NodeId{2}));
  state.set_job_members(3, job_members);
  state.record_contact(report);
  EXPECT_THAT(state.find_live_nodes(view, job_members), ElementsAre(NodeId{1}, NodeId{2}));
}

TEST(RedundancyTest, LastTwoVotersWaitForRemovalAndCompleteLogs) {
  const std::vector<NodeId> nodes = create_nodes({0, 1});
  const std::set<NodeId> live_nodes(nodes.begin(), nodes.end());
  EXPECT_TRUE(is_forming_voter_pair(create_view({0, 1, 2}), live_nodes, nodes));
  EXPECT_TRUE(is_forming_voter_pair(create_view({0, 1}), live_nodes, create_nodes({0})));
  EXPECT_TRUE(is_forming_voter_pair(create_view({0, 2}), {NodeId{0}}, nodes));
  EXPECT_FALSE(is_forming_voter_pair(create_view({0, 1}), live_nodes, nodes));
}

TEST(RedundancyTest, AnnouncedPromotionInvalidatesCompleteLog) {
  ClusterState state(NodeId{0});
  ClusterView view = create_view({0, 1});
  view.members.push_back({{NodeId{2}, "first"}, 7, true});
  state.merge_view(view);
  const NodeStatus earlier_status = state.get_status();
  state.mark_log_complete(earlier_status);
  state.merge_announced_learner(6);
  EXPECT_TRUE(state.get_status().has_complete_log);
  state.merge_announced_learner(7);
  state.mark_log_complete(earlier_status);
  EXPECT_FALSE(state.get_status().has_complete_log);
}

TEST(RedundancyTest, RemovalRenewsIdentityBeforeNextStatus) {
  ClusterState state(NodeId{2});
  const ClusterView first_view = create_view({0, 1, 2});
  const MemberIdentity removed_identity = first_view.members.back().identity;
  state.adopt_identity(removed_identity);
  state.merge_view(first_view);
  EXPECT_EQ(state.get_status().identity, removed_identity);
  ClusterView second_view = create_view({0, 1});
  second_view.raft_index = first_view.raft_index + 1;
  state.merge_view(second_view);
  EXPECT_NE(state.get_status().identity, removed_identity);
}

}  // namespace
}  // namespace tidemark::etcd
