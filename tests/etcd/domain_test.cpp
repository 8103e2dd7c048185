#include "etcd/managed/voter_placement.h"
#include "etcd/managed_store_fixture.h"

namespace tidemark::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::vector<uint32_t> kThreeRacks = {0, 0, 0, 1, 1, 1, 2, 2, 2};

std::vector<NodeId> to_nodes(const std::vector<uint32_t>& indices) {
  std::vector<NodeId> nodes(indices.size());
  std::ranges::transform(indices, nodes.begin(), [](uint32_t index) { return NodeId{index}; });
  return nodes;
}

std::vector<NodeAddress> create_addresses(std::string_view host_letters) {
  std::vector<NodeAddress> addresses;
  for (const char letter : host_letters) addresses.push_back({{letter}});
  return addresses;
}

TEST(VoterPlacement, InitialVotersAreSpreadOverDomainsAndHosts) {
  using etcd::select_initial_nodes;
  EXPECT_EQ(select_initial_nodes(create_addresses("abcdefghi"), kThreeRacks),
            to_nodes({0, 1, 3, 4, 6}));
  EXPECT_EQ(select_initial_nodes(create_addresses("abcdefghi"), {}), to_nodes({0, 1, 2, 3, 4}));
  EXPECT_EQ(select_initial_nodes(create_addresses("aabcccddd"), kThreeRacks), to_nodes({0, 3, 6}));
}

TEST(VoterPlacement, CandidatesOfLeastUsedDomainComeFirst) {
  EXPECT_THAT(etcd::group_candidates(kThreeRacks, to_nodes({0, 1, 3}), to_nodes({2, 4, 5, 8})),
              ElementsAre(to_nodes({8}), to_nodes({4, 5}), to_nodes({2})));
}

TEST(VoterPlacement, OnlyDomainWithMajorityGivesUpVoter) {
  const std::vector<NodeId> candidates = to_nodes({5, 7});
  EXPECT_EQ(etcd::find_spreading_candidates(kThreeRacks, to_nodes({0, 1, 2, 3, 4}), candidates),
            to_nodes({7}));
  EXPECT_THAT(etcd::find_spreading_candidates(kThreeRacks, to_nodes({0, 1, 3, 4, 6}), candidates),
              IsEmpty());
  EXPECT_EQ(etcd::select_surplus_voter(kThreeRacks, to_nodes({0, 1, 2, 3, 4, 7}), NodeId{0}),
            NodeId{1});
}

class DomainStoreTest : public ManagedStoreTest {
 protected:
  std::vector<unsigned> count_rack_voters(size_t voter_count) {
    std::vector<unsigned> counts(3);
    for (const etcd::MemberIdentity& voter : wait_for_voters(voter_count).voters)
      ++counts[options_.domain_indices[to_index(voter.node)]];
    return counts;
  }
};

TEST_F(DomainStoreTest, VotersSurviveLostRackAndReturnToIt) {
  options_.domain_indices = {0, 0, 1, 1, 1, 2, 2};
  start_cluster(7, 5);
  // A node that starts late is no initial voter.
  wait_until([&] { return std::ranges::max(count_rack_voters(5)) == 2; }, "the voters are spread");
  for (const unsigned node : {0, 1}) signal_node(node, SIGKILL);
  increment_version(2);
  announce_members();
  EXPECT_THAT(count_rack_voters(5), ElementsAre(0, 3, 2));

  for (const unsigned node : {0, 1}) start_node(node);
  announce_members();
  wait_until(
      [&] {
        return count_rack_voters(5) == std::vector<unsigned>{1, 2, 2};
      },
      "the first rack has a voter");
  increment_version(0);
}

TEST_F(DomainStoreTest, RackMayFailOnceLostVoterCountsAsReplaced) {
  options_.domain_indices = {0, 0, 1, 1, 2, 2};
  start_cluster(6, 5);
  const auto voters = wait_for_voters(5).voters;
  signal_node(to_index(voters.rbegin()->node), SIGKILL);
  announce_members();
  wait_for_redundancy(2);
  for (const unsigned node : {0, 1}) signal_node(node, SIGKILL);
  increment_version(2);
}

TEST_F(DomainStoreTest, FourHostsInThreeRacksKeepThreeVoters) {
  options_.domain_indices = {0, 0, 1, 1, 2};
  start_cluster(5, 5);
  signal_node(0, SIGKILL);
  announce_members();
  wait_for_redundancy(4);
  EXPECT_THAT(count_rack_voters(3), ElementsAre(1, 1, 1));
  for (const unsigned node : {2, 3}) signal_node(node, SIGKILL);
  increment_version(4);
}

// 320 MiB of history, in a store with a quota of 256 MiB.
TEST_F(ManagedStoreTest, HistoryOfLargeRecordsIsCompacted) {
  start_cluster(1, 1);
  for (int index = 0; index < 320; ++index, ++version_) {
    const nlohmann::json request = {{"version", version_}, {"filler_size", 1 << 20}};
    nlohmann::json response;
    wait_until(
        [&] {
          response = send_request(0, request);
          return !response.contains("error") || response.dump().find("space") != std::string::npos;
        },
        "a swap finishes");
    ASSERT_FALSE(response.contains("error")) << response;
  }
  increment_version(0);
}

}  // namespace
}  // namespace tidemark::test
