// Two ranks on node 0 with their backups on node 1, driven request by request.
#include "protocol/engine/node_protocol.h"
#include "protocol/node_fixture.h"
#include "simulator/memory_replay_host.h"

namespace tidemark::simulator {
namespace {

constexpr std::array kRanks{Rank{0}, Rank{1}};

class CheckpointTransfer : public testing::Test {
 protected:
  struct Node {
    Node(CheckpointTransfer& test, NodeId id)
        : store(test.loop_),
          replay_host(
              test.loop_, test.scenario_, test.states_,
              {[this, &test](Ticks, const Action& action) {
                test.events_.emplace_back([this, action] { protocol.run_continuation(action); });
              }}),
          protocol(id, test.scenario_.options, host, store, nullptr, &replay_host) {
      ON_CALL(host, send_message)
          .WillByDefault([&test, id](NodeId destination, const Envelope& envelope, bool) {
            const bool is_part = std::holds_alternative<CheckpointPart>(envelope.message);
            (is_part ? test.parts_ : test.events_).emplace_back([&test, id, destination, envelope] {
              test.nodes_[to_index(destination)].protocol.handle_message(id, envelope);
            });
          });
      ON_CALL(host, send_reply).WillByDefault([&test](Rank, const WorkerReply& reply) {
        const auto* committed = std::get_if<Committed>(&reply);
        if (committed == nullptr) return;
        ++test.commit_count_;
        test.demand_count_ += committed->is_checkpoint_due ? 1 : 0;
      });
    }

    MemoryPageStore store;
    MemoryReplayHost replay_host;
    testing::NiceMock<MockHost> host;
    NodeProtocol protocol;
  };

  CheckpointTransfer() {
    enable_checkpoints(scenario_);
    const ShardPlacement placement{{{NodeId{0}, true}, {NodeId{1}, true}}};
    const auto configuration = std::make_shared<Configuration>(Configuration{
        .epoch = Epoch{1}, .members = {{NodeId{0}, 1}, {NodeId{1}, 2}}, .shards = {3, placement}});
    for (const NodeId id : {NodeId{0}, NodeId{1}}) nodes_.emplace_back(*this, id);
    for (Node& node : nodes_) node.protocol.handle_configuration(configuration);
    run_events();
    send_requests(InitializeRequest{.takes_checkpoints = true});
    take_checkpoints();
  }

  // Delivers all messages except the parts of checkpoints.
  void run_events() {
    for (;; events_.pop_front()) {
      for (Node& node : nodes_) node.protocol.flush_messages();
      if (events_.empty()) return;
      events_.front()();
    }
  }

  void deliver_parts() {
    while (!parts_.empty()) {
      EXPECT_LE(parts_.size(), scenario_.options.checkpoint_window_part_count);
      std::swap(events_, parts_);
      run_events();
    }
  }

  void send_requests(const WorkerRequest& request) {
    for (const Rank rank : kRanks) nodes_[0].protocol.handle_request(rank, request);
    run_events();
  }

  void take_checkpoints() {
    const std::vector<std::byte> bytes(10 * scenario_.options.checkpoint_part_size);
    for (const Rank rank : kRanks)
      nodes_[0].replay_host.offer_checkpoint(rank, Bytes::copy_from(bytes));
    send_requests(CheckpointRequest{bytes.size()});
  }

  uint64_t count_checkpoints(Rank rank) const {
    return nodes_[1].protocol.get_replica(to_shard(rank)).get_restart_state().selected_count;
  }

  EventLoop loop_{1, nullptr};
  Scenario scenario_;
  CommitStates states_;
  std::deque<Action> events_;
  std::deque<Action> parts_;
  std::deque<Node> nodes_;
  unsigned commit_count_ = 0;
  unsigned demand_count_ = 0;
};

TEST_F(CheckpointTransfer, OnlyTheFirstCheckpointDelaysACommit) {
  send_requests(CommitRequest{CommitKind::barrier});
  EXPECT_EQ(commit_count_, 0);
  deliver_parts();
  EXPECT_EQ(commit_count_, 2);

  take_checkpoints();
  send_requests(CommitRequest{CommitKind::barrier});
  EXPECT_EQ(commit_count_, 4);
  EXPECT_EQ(count_checkpoints(kRanks[0]), 1);
  deliver_parts();
  EXPECT_EQ(count_checkpoints(kRanks[0]), 2);
}

TEST_F(CheckpointTransfer, ImageOfASnapshotIsNotSentAndAnswersNoDemand) {
  deliver_parts();
  nodes_[0].protocol.request_checkpoint(kRanks[0]);
  send_requests(CheckpointRequest{.size_bytes = 1000, .is_only_for_snapshot = true});
  EXPECT_TRUE(parts_.empty());
  send_requests(CommitRequest{CommitKind::barrier});
  EXPECT_EQ(demand_count_, 1);
  EXPECT_EQ(count_checkpoints(kRanks[0]), 1);
}

TEST_F(CheckpointTransfer, PartsOfAnExitedRankLeaveTheWindow) {
  deliver_parts();
  send_requests(CommitRequest{CommitKind::finalize});
  take_checkpoints();
  nodes_[0].protocol.handle_worker_exit(kRanks[0]);
  run_events();
  std::swap(events_, parts_);
  run_events();
  deliver_parts();
  EXPECT_EQ(count_checkpoints(kRanks[1]), 2);
}

}  // namespace
}  // namespace tidemark::simulator
