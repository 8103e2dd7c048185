// Two ranks on one node, driven request by request.
#include "protocol/engine/node_protocol.h"
#include "protocol/node_fixture.h"
#include "simulator/memory_replay_host.h"

namespace tidemark::simulator {
namespace {

constexpr Rank kFailingRank{0};
constexpr Rank kOtherRank{1};
constexpr LockId kLock{7};

class ReservedLocks : public testing::Test {
 protected:
  ReservedLocks() {
    enable_checkpoints(scenario_);
    ON_CALL(host_, send_reply).WillByDefault([this](Rank rank, const WorkerReply& reply) {
      if (const auto* granted = std::get_if<Granted>(&reply)) grants_[rank] = granted->status;
    });
    enter_epoch(0);
    for (const Rank rank : {kFailingRank, kOtherRank}) {
      protocol_.handle_request(rank, InitializeRequest{.takes_checkpoints = true});
      replay_host_.offer_checkpoint(rank, {});
      protocol_.handle_request(rank, CheckpointRequest{});
    }
    protocol_.handle_request(kFailingRank, AcquireRequest{kLock});
    grants_.clear();
    protocol_.handle_request(kOtherRank, AcquireRequest{kLock});
  }

  void enter_epoch(uint32_t incarnation, uint32_t other_incarnation = 0) {
    const std::vector<Replica> replicas{{NodeId{0}, true}};
    protocol_.handle_configuration(std::make_shared<Configuration>(Configuration{
        .epoch = Epoch{incarnation + other_incarnation + 1},
        .members = {{NodeId{0}, 1}},
        .shards = {{replicas, incarnation}, {replicas, other_incarnation}, {replicas}}}));
  }

  void restart_rank() {
    enter_epoch(protocol_.handle_worker_failure(kFailingRank) + 1);
    protocol_.handle_request(kFailingRank, InitializeRequest{.takes_checkpoints = true});
  }

  using Grants = std::map<Rank, tdm_status>;

  EventLoop loop_{1, nullptr};
  Scenario scenario_;
  CommitStates states_;
  MemoryPageStore store_{loop_};
  MemoryReplayHost replay_host_{loop_, scenario_, states_, {}};
  testing::NiceMock<MockHost> host_;
  NodeProtocol protocol_{NodeId{0}, {}, host_, store_, nullptr, &replay_host_};
  Grants grants_;
};

TEST_F(ReservedLocks, LockWithoutAnEffectIsFreedAtOnce) {
  restart_rank();
  EXPECT_EQ(grants_, (Grants{{kOtherRank, TDM_OK}}));
}

TEST_F(ReservedLocks, LockOfAnOutputGoesBackToItsRank) {
  protocol_.handle_request(kFailingRank, OutputRequest{});
  restart_rank();
  protocol_.handle_request(kFailingRank, AcquireRequest{kLock});
  EXPECT_EQ(grants_, (Grants{{kFailingRank, TDM_OK}}));
  protocol_.handle_request(kFailingRank, CommitRequest{CommitKind::release, kLock});
  EXPECT_EQ(grants_, (Grants{{kFailingRank, TDM_OK}, {kOtherRank, TDM_OK}}));
}

TEST_F(ReservedLocks, NextCommitFreesALockThatWasNotAcquiredAgain) {
  protocol_.handle_request(kFailingRank, OutputRequest{});
  restart_rank();
  EXPECT_EQ(grants_, Grants{});
  protocol_.handle_request(kFailingRank, CommitRequest{CommitKind::barrier});
  EXPECT_EQ(grants_, (Grants{{kOtherRank, TDM_OK}}));
}

TEST_F(ReservedLocks, FailedReplayFreesThemOnlyInTheNextEpoch) {
  protocol_.handle_request(kFailingRank, OutputRequest{});
  restart_rank();
  protocol_.handle_replay_failure(kFailingRank, "its replay failed");
  EXPECT_EQ(grants_, Grants{});
  enter_epoch(2);
  EXPECT_EQ(grants_, (Grants{{kOtherRank, TDM_OWNER_DIED}}));
}

TEST_F(ReservedLocks, ReplayedRankIsToldAgainThatTheOwnerDied) {
  protocol_.handle_request(kFailingRank, UnprotectRequest{"it has called fork"});
  enter_epoch(protocol_.handle_worker_failure(kFailingRank) + 1);
  ASSERT_EQ(std::exchange(grants_, {}), (Grants{{kOtherRank, TDM_OWNER_DIED}}));
  enter_epoch(1, protocol_.handle_worker_failure(kOtherRank) + 1);
  protocol_.handle_request(kOtherRank, InitializeRequest{.takes_checkpoints = true});
  protocol_.handle_request(kOtherRank, AcquireRequest{kLock});
  EXPECT_EQ(grants_, (Grants{{kOtherRank, TDM_OWNER_DIED}}));
}

// An assignment of a whole set gives its elements other addresses.
TEST_F(ReservedLocks, CommitCopiesNoUnchangedLock) {
  constexpr uint64_t kLockCount = 1000;
  MemoryPageStore store(loop_);
  ShardReplica replica(ShardId{0}, store, 2, &replay_host_);
  replica.install_header({.restart = {.takes_checkpoints = true}});
  for (uint64_t index = 0; index < kLockCount; ++index)
    replica.execute_entry(AcquireEntry{LockId{index}});
  replica.execute_entry(CommitEntry{.released_lock = LockId{0}});
  const RestartState& restart = replica.get_restart_state();
  const auto get_addresses = [&] {
    std::map<const LockId*, LockId> addresses;
    for (const std::set<LockId>* locks : {&restart.committed_locks, &restart.reserved_locks}) {
      for (const LockId& lock : *locks) addresses.emplace(&lock, lock);
    }
    return addresses;
  };
  const auto old_addresses = get_addresses();
  replica.execute_entry(CommitEntry{.released_lock = LockId{1}});
  const auto addresses = get_addresses();
  EXPECT_EQ(addresses.size(), 2 * (kLockCount - 2));
  const auto is_copied = [&](const auto& entry) {
    const auto old_entry = old_addresses.find(entry.first);
    return old_entry == old_addresses.end() || *old_entry != entry;
  };
  EXPECT_EQ(std::ranges::count_if(addresses, is_copied), 0);
}

}  // namespace
}  // namespace tidemark::simulator
