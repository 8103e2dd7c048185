// PeerCalls of several nodes on one event loop.
#include "snapshot/peer_calls.h"

#include <gmock/gmock.h>

namespace tidemark::test {
namespace {

using namespace std::chrono_literals;

// The tree of this many members has two levels of relays.
constexpr uint32_t kNodeCount = 90;

class PeerCallsTest : public testing::Test {
 protected:
  struct Node {
    std::optional<Transport> transport;
    std::optional<PeerCalls> calls;
    std::vector<std::pair<Epoch, PeerCalls::ReplyHandler>> requests;
  };

  PeerCallsTest() : nodes_(kNodeCount) {
    TransportOptions options{.key = derive_job_key("secret", "job"), .bulk_thread_count = 1};
    for (uint32_t index = 0; index < kNodeCount; ++index) {
      listeners_.push_back(open_listener({"127.0.0.1", 0}));
      options.addresses.push_back({"127.0.0.1", get_listener_port(listeners_.back())});
      configuration_.members.push_back({NodeId{index}, 1});
    }
    configuration_.epoch = Epoch{1};
    for (uint32_t index = 0; index < kNodeCount; ++index) {
      Node& node = nodes_[index];
      options.self = {NodeId{index}, 1};
      node.calls.emplace(
          node.transport.emplace(io_context_, listeners_[index], options),
          PeerCalls::Handlers{[&node](Epoch epoch, const PeerRequest&, auto send_reply) {
                                node.requests.emplace_back(epoch, std::move(send_reply));
                              },
                              [this](const std::string& message) { errors_.push_back(message); }});
      node.calls->handle_configuration(configuration_);
    }
  }

  void run_until(const std::function<bool()>& condition) {
    const auto deadline = std::chrono::steady_clock::now() + 120s;
    while (!condition()) {
      if (std::chrono::steady_clock::now() > deadline) throw std::runtime_error("timeout");
      io_context_.run_one_for(10ms);
    }
  }

  // Returns once every node has the request.
  void call_all(const PeerRequest& request) {
    nodes_[0].calls->call_all<CopyReply>(request, [this](auto replies) { replies_ = replies; });
    run_until([this] {
      return std::ranges::none_of(nodes_, [](const Node& node) { return node.requests.empty(); });
    });
  }

  void send_reply(uint32_t index, const PeerReply& reply) {
    nodes_[index].requests.at(0).second(reply);
  }

  void expect_replies_of_all_nodes() {
    for (uint32_t index = 0; index < kNodeCount; ++index)
      send_reply(index, CopyReply{std::to_string(index)});
    run_until([this] { return !replies_.empty(); });
    for (uint32_t index = 0; index < kNodeCount; ++index) {
      EXPECT_EQ(nodes_[index].requests.size(), 1);
      EXPECT_EQ(replies_[NodeId{index}].error, std::to_string(index));
    }
    EXPECT_THAT(errors_, testing::IsEmpty());
  }

  asio::io_context io_context_;
  std::vector<FileDescriptor> listeners_;
  std::vector<Node> nodes_;
  Configuration configuration_;
  std::map<NodeId, CopyReply> replies_;
  std::vector<std::string> errors_;
};

TEST_F(PeerCallsTest, NoNodeSendsARequestToAllOthers) {
  constexpr size_t kRequestSize = 50'000;
  call_all(PublishRequest{std::string(kRequestSize, 'x')});
  expect_replies_of_all_nodes();
  // The caller is also the first relay.
  for (const Node& node : nodes_) {
    EXPECT_LT(node.transport->get_statistics().sent_bytes,
              (2 * PeerCalls::kFanOut + 1) * kRequestSize);
  }
}

TEST_F(PeerCallsTest, CallOutlastsTheRelaysEntryIntoItsEpoch) {
  configuration_.epoch = Epoch{2};
  nodes_[0].calls->handle_configuration(configuration_);
  call_all(FileQuery{});
  for (uint32_t index = 1; index < kNodeCount; ++index) {
    EXPECT_EQ(nodes_[index].requests.at(0).first, Epoch{2});
    nodes_[index].calls->handle_configuration(configuration_);
  }
  expect_replies_of_all_nodes();
}

TEST_F(PeerCallsTest, ErrorBehindRelaysNamesItsNodeOnce) {
  constexpr uint32_t kFailingNode = 38;
  call_all(FileQuery{});
  for (uint32_t index = 0; index < kNodeCount; ++index)
    send_reply(index, index == kFailingNode ? PeerReply(PeerError{"no disk"}) : CopyReply{});
  run_until([this] { return !errors_.empty(); });
  EXPECT_THAT(errors_, testing::ElementsAre("node 38: no disk"));
  EXPECT_THAT(replies_, testing::IsEmpty());
}

}  // namespace
}  // namespace tidemark::test
