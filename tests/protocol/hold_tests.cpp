// The hold of a moving rank, on one node that is driven request by request.
#include "protocol/engine/node_protocol.h"
#include "protocol/node_fixture.h"
#include "simulator/memory_replay_host.h"

namespace tidemark::simulator {
namespace {

constexpr Rank kRank{0};

// A hold expires only while a request waits, so the node must keep reading until one does.
TEST(Holds, PauseTheChannelOnlyWhileARequestWaits) {
  EventLoop loop{1, nullptr};
  Scenario scenario;
  enable_checkpoints(scenario);
  const CommitStates states(1);
  MemoryPageStore store{loop};
  // No tick or trial ever ends the hold.
  MemoryReplayHost replay_host{loop, scenario, states, {[](Ticks, const Action&) {}}};
  testing::NiceMock<MockHost> host;
  NodeProtocol protocol{NodeId{0}, {}, host, store, nullptr, &replay_host};
  const std::vector<Replica> replicas{{NodeId{0}, true}};
  Configuration configuration{
      .epoch = Epoch{1}, .members = {{NodeId{0}, 1}}, .shards = {{replicas}, {replicas}}};
  ModelLogWriter writer(loop.get_random(), {});
  const auto take_checkpoint = [&] {
    replay_host.offer_checkpoint(kRank, writer.create_checkpoint());
    protocol.handle_request(kRank, CheckpointRequest{});
  };
  protocol.handle_configuration(std::make_shared<Configuration>(configuration));
  protocol.handle_request(kRank, InitializeRequest{.takes_checkpoints = true});
  take_checkpoint();

  configuration.epoch = Epoch{2};
  configuration.moving_ranks = {{kRank, NodeId{0}}};
  protocol.handle_configuration(std::make_shared<Configuration>(configuration));
  take_checkpoint();
  EXPECT_FALSE(protocol.has_input_backlog(kRank));
  protocol.handle_request(kRank, writer.record_input());
  EXPECT_TRUE(protocol.has_input_backlog(kRank));
}

}  // namespace
}  // namespace tidemark::simulator
