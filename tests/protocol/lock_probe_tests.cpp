// Three nodes with one rank each, driven request by request, over links that a test can stall.
#include <deque>

#include "protocol/engine/node_protocol.h"
#include "protocol/node_fixture.h"
#include "simulator/scenario.h"

namespace tidemark::simulator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kNodeCount = 3;
// Its manager is node 2.
constexpr LockId kLock{2};
constexpr unsigned kMaxProbeCount = 64;
constexpr unsigned kMaxDeliveryRoundCount = 100 * kMaxProbeCount;

class LockProbes : public testing::Test {
 protected:
  using Link = std::pair<uint32_t, uint32_t>;

  struct Node {
    Node(EventLoop& loop, NodeId id) : store(loop), protocol(id, {}, host, store) {}

    testing::NiceMock<MockHost> host;
    MemoryPageStore store;
    NodeProtocol protocol;
    std::vector<tdm_status> grant_statuses;
  };

  LockProbes() {
    std::vector<Member> members;
    for (uint32_t index = 0; index < kNodeCount; ++index) {
      members.push_back({NodeId{index}, 1});
      Node& node = nodes_.emplace_back(loop_, NodeId{index});
      ON_CALL(node.host, send_message)
          .WillByDefault([this, index](NodeId destination, Envelope envelope, bool) {
            probe_reply_count_ += std::holds_alternative<LockProbeReply>(envelope.message);
            links_[{index, to_index(destination)}].push_back(std::move(envelope));
          });
      ON_CALL(node.host, send_reply).WillByDefault([&node](Rank, const WorkerReply& reply) {
        if (const auto* grant = std::get_if<Granted>(&reply))
          node.grant_statuses.push_back(grant->status);
      });
    }
    const auto configuration = std::make_shared<Configuration>(
        plan_initial_configuration(create_layout(kNodeCount, kNodeCount, 2), members));
    for (Node& node : nodes_) node.protocol.handle_configuration(configuration);
    deliver_messages();
    for (uint32_t index = 0; index < kNodeCount; ++index) send_request(index, InitializeRequest{});
  }

  void send_request(uint32_t rank_index, WorkerRequest request) {
    nodes_[rank_index].protocol.handle_request(Rank{rank_index}, std::move(request));
    deliver_messages();
  }

  void deliver_messages() {
    for (unsigned round = 0; round < kMaxDeliveryRoundCount; ++round) {
      for (Node& node : nodes_) node.protocol.flush_messages();
      const auto link = std::ranges::find_if(links_, [&](const auto& entry) {
        return !entry.second.empty() && entry.first != stalled_link_;
      });
      if (link == links_.end()) return;
      const auto [source, destination] = link->first;
      for (Envelope& envelope : std::exchange(link->second, {}))
        nodes_[destination].protocol.handle_message(NodeId{source}, std::move(envelope));
    }
    ADD_FAILURE() << "the nodes still send messages after " << kMaxDeliveryRoundCount << " rounds";
  }

  EventLoop loop_{1, nullptr};
  std::deque<Node> nodes_;
  std::map<Link, std::vector<Envelope>> links_;
  std::optional<Link> stalled_link_;
  unsigned probe_reply_count_ = 0;
};

TEST_F(LockProbes, AreBoundedWhileALinkStallsWithTheTokenOfAFreeLock) {
  send_request(0, AcquireRequest{kLock});
  send_request(0, CommitRequest{.kind = CommitKind::release, .lock = kLock});
  stalled_link_ = {0, 1};
  send_request(1, AcquireRequest{kLock, /*has_timeout=*/true});
  send_request(1, CancelRequest{});
  ASSERT_THAT(nodes_[1].grant_statuses, ElementsAre(TDM_TIMED_OUT));
  ASSERT_TRUE(std::ranges::any_of(links_[*stalled_link_], [](const Envelope& envelope) {
    return std::holds_alternative<LockGrant>(envelope.message);
  }));

  send_request(2, AcquireRequest{kLock, /*has_timeout=*/true});
  send_request(2, CancelRequest{.is_conditional = true});
  EXPECT_EQ(probe_reply_count_, kMaxProbeCount);
  EXPECT_THAT(nodes_[2].grant_statuses, IsEmpty());

  stalled_link_.reset();
  deliver_messages();
  EXPECT_THAT(nodes_[2].grant_statuses, ElementsAre(TDM_OK));
}

}  // namespace
}  // namespace tidemark::simulator
