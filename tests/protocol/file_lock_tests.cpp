// Two ranks on one node, driven request by request. One fails while the other awaits its file lock.
#include "protocol/engine/node_protocol.h"
#include "protocol/node_fixture.h"
#include "simulator/memory_replay_host.h"

namespace tidemark::simulator {
namespace {

constexpr Rank kFailingRank{0};
constexpr Rank kOtherRank{1};
constexpr LockId kLock{7};

class FileLocks : public testing::Test {
 protected:
  FileLocks() {
    enable_checkpoints(scenario_);
    ON_CALL(host_, send_reply).WillByDefault([this](Rank rank, const WorkerReply& reply) {
      if (rank == kOtherRank) is_other_waiting_ = false;
      if (rank == kFailingRank && std::holds_alternative<Granted>(reply)) ++grant_count_;
      const auto* initialized = std::get_if<Initialized>(&reply);
      if (initialized != nullptr) has_inherited_lock_ = initialized->has_file_lock;
    });
    enter_epoch(0);
    for (const Rank rank : {kFailingRank, kOtherRank}) {
      protocol_.handle_request(rank, InitializeRequest{.takes_checkpoints = true});
      replay_host_.offer_checkpoint(rank, {});
      protocol_.handle_request(rank, CheckpointRequest{});
    }
    protocol_.handle_request(kFailingRank, FileLockRequest{kLock});
    protocol_.handle_request(kFailingRank, OutputRequest{});
  }

  void enter_epoch(uint32_t incarnation) {
    const std::vector<Replica> replicas{{NodeId{0}, true}};
    protocol_.handle_configuration(std::make_shared<Configuration>(
        Configuration{.epoch = Epoch{incarnation + 1},
                      .members = {{NodeId{0}, 1}},
                      .shards = {{replicas, incarnation}, {replicas}, {replicas}}}));
  }

  void request_lock() {
    is_other_waiting_ = true;
    protocol_.handle_request(kOtherRank, FileLockRequest{kLock});
  }

  void restart_rank(bool needs_file_lock, bool is_in_barrier = false) {
    has_inherited_lock_.reset();
    enter_epoch(protocol_.handle_worker_failure(kFailingRank) + 1);
    protocol_.handle_request(kFailingRank, InitializeRequest{.takes_checkpoints = true,
                                                             .needs_file_lock = needs_file_lock,
                                                             .is_in_barrier = is_in_barrier});
  }

  EventLoop loop_{1, nullptr};
  Scenario scenario_;
  CommitStates states_;
  MemoryPageStore store_{loop_};
  MemoryReplayHost replay_host_{loop_, scenario_, states_, {}};
  testing::NiceMock<MockHost> host_;
  NodeProtocol protocol_{NodeId{0}, {}, host_, store_, nullptr, &replay_host_};
  bool is_other_waiting_ = false;
  int grant_count_ = 0;
  std::optional<bool> has_inherited_lock_;
};

TEST_F(FileLocks, SuccessorHoldsTheLockUntilItHasFinishedTheOutput) {
  request_lock();
  restart_rank(/*needs_file_lock=*/true);
  EXPECT_EQ(has_inherited_lock_, true);
  EXPECT_TRUE(is_other_waiting_);
  protocol_.handle_request(kFailingRank, FileLockRequest{});
  EXPECT_FALSE(is_other_waiting_);
}

TEST_F(FileLocks, SuccessorWithoutAnUnfinishedOutputFreesTheLock) {
  request_lock();
  restart_rank(/*needs_file_lock=*/false);
  EXPECT_FALSE(is_other_waiting_);
}

TEST_F(FileLocks, FailedReplayFreesTheLock) {
  request_lock();
  restart_rank(/*needs_file_lock=*/true);
  protocol_.handle_replay_failure(kFailingRank, "its replay failed");
  enter_epoch(2);
  EXPECT_FALSE(is_other_waiting_);
}

TEST_F(FileLocks, SuccessorInASplitBarrierFinishesItsOutputBeforeTheWaiterArrives) {
  protocol_.handle_request(kFailingRank, CommitRequest{CommitKind::barrier});
  request_lock();
  restart_rank(/*needs_file_lock=*/true, /*is_in_barrier=*/true);
  EXPECT_EQ(has_inherited_lock_, true);
  EXPECT_TRUE(is_other_waiting_);
  protocol_.handle_request(kFailingRank, FileLockRequest{});
  EXPECT_FALSE(is_other_waiting_);
  EXPECT_EQ(grant_count_, 0);
  protocol_.handle_request(kOtherRank, CommitRequest{CommitKind::barrier});
  EXPECT_EQ(grant_count_, 1);
}

TEST_F(FileLocks, SuccessorInASplitBarrierKeepsTheLockFromALaterWaiter) {
  protocol_.handle_request(kFailingRank, CommitRequest{CommitKind::barrier});
  restart_rank(/*needs_file_lock=*/true, /*is_in_barrier=*/true);
  request_lock();
  EXPECT_EQ(has_inherited_lock_, true);
  EXPECT_TRUE(is_other_waiting_);
}

TEST_F(FileLocks, SuccessorInACompletedBarrierGetsTheLockAndTheGrant) {
  protocol_.handle_request(kFailingRank, CommitRequest{CommitKind::barrier});
  protocol_.handle_request(kOtherRank, CommitRequest{CommitKind::barrier});
  grant_count_ = 0;
  restart_rank(/*needs_file_lock=*/true, /*is_in_barrier=*/true);
  EXPECT_EQ(has_inherited_lock_, true);
  EXPECT_EQ(grant_count_, 1);
}

}  // namespace
}  // namespace tidemark::simulator
