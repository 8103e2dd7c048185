// How the diffs of an open interval reach their homes.
#include "protocol/commit/sequencer.h"
#include "protocol/node_fixture.h"
#include "protocol/replication/replicator.h"
#include "protocol/scenario_runner.h"

namespace tidemark::simulator {
namespace {

// Sets the first byte of each of `pages` to `value`.
BlockDiff build_diff(PageMask pages, uint8_t value) {
  const std::array<std::byte, kPageSize> twin{};
  const std::array<std::byte, kPageSize> page{std::byte{value}};
  std::vector<std::byte> output(kMaxBlockDiffSize);
  BlockDiffWriter writer(output);
  for_each_page(pages, [&](unsigned index) { writer.add_masked(index, page.data(), twin.data()); });
  return {BlockId{0}, pages, Bytes::copy_from(std::span(output).first(writer.finish()))};
}

struct SealRecorder : SealObserver {
  void handle_seal(SealedInterval& interval) override { diffs = interval.diffs; }
  void handle_apply(const SealedInterval& /*interval*/) override {}
  std::vector<HomeDiff> diffs;
};

using SupersededStages = NodeFixture;

TEST_F(SupersededStages, HomeKeepsTheLatestRecordsInEveryOrderOfArrival) {
  const std::array<StagedDiff, 4> stages{{{0b1111, {.diff = build_diff(0b1111, 1)}},
                                          {0b0110, {.diff = build_diff(0b0110, 2)}},
                                          {0b0111, {.diff = build_diff(0b0011, 3)}},
                                          {0b0001, {.diff = build_diff(0b0001, 4)}}}};
  const auto replication_endpoint = create_endpoint<ReplicationMessage>();
  const auto commit_endpoint = create_endpoint<CommitMessage>();
  Replicator replicator(replication_endpoint, node_.replicas);
  RaceDetector races(node_.environment);
  std::array order{0U, 1U, 2U, 3U};
  do {
    SealRecorder recorder;
    Sequencer sequencer(commit_endpoint, replicator, races);
    sequencer.set_observer(recorder);
    for (const uint32_t sequence : order) {
      StageDiff stage{.sequence = sequence, .parts = {{stages[sequence]}}};
      sequencer.handle_message(NodeId{1}, stage);
    }
    ProtocolStatistics statistics;
    sequencer.add_statistics(statistics);
    EXPECT_EQ(statistics.staged_record_count, 4);
    sequencer.handle_message(NodeId{1}, Seal{.stage_count = order.size()});
    std::vector<std::byte> block(kBlockSize);
    for (const HomeDiff& sealed : recorder.diffs)
      ASSERT_TRUE(apply_diff(sealed.diff, block.data()));
    EXPECT_THAT(
        (std::array{block[0], block[kPageSize], block[2 * kPageSize], block[3 * kPageSize]}),
        testing::ElementsAre(std::byte{4}, std::byte{3}, std::byte{0}, std::byte{1}));
  } while (std::next_permutation(order.begin(), order.end()));
}

TEST_F(SupersededStages, QueuedRequestsLoseTheirSupersededPages) {
  std::vector requests{StageRequest{0b001, build_diff(0b001, 1)},
                       StageRequest{0b110, build_diff(0b110, 1)}};
  supersede_requests(requests, {0b011, build_diff(0b001, 2)});
  ASSERT_EQ(requests.size(), 1);
  EXPECT_EQ(requests[0].compared_pages, 0b100);
  EXPECT_EQ(requests[0].diff.pages, 0b100);
}

TEST_F(SupersededStages, PreparedDiffsOfAnEarlierEpochAreNotApplied) {
  ShardReplica replica(ShardId{0}, store_, 2);
  const IntervalKey key{Rank{1}, IntervalId{1}};
  replica.execute_entry(PrepareEntry{key, {{1, {.diff = build_diff(1, 7)}}}});
  replica.execute_entry(ApplyEntry{key.writer, key.interval, true, build_diff(1, 8)});
  EXPECT_EQ(*store_.get_block(Area::replica, BlockId{0}), std::byte{8});
}

// Each critical section changes a page at every home, so a partial commit leaves unequal cells.
TEST(PreparedDiffs, CommitEntirelyAndOnceDespiteAFaultAtAnyStep) {
  Instructions program = repeat_instructions(
      2, {acquire_lock(0), increment_cell(kCellAtRank0), increment_cell(kCellAtRank1),
          increment_cell(kCellAtRank2), release_lock(0)});
  program.insert(program.end(), {kBarrier, verify_cell(kCellAtRank0, 6),
                                 verify_cell(kCellAtRank1, 6), verify_cell(kCellAtRank2, 6)});
  Scenario scenario = create_scenario({program, program, program});
  scenario.options.max_outbox_size = 0;
  for (const FaultKind kind :
       {FaultKind::machine_crash, FaultKind::worker_kill, FaultKind::spurious_epoch}) {
    EXPECT_GT(run_with_fault_at_every_step(scenario, kind)["node: prepared diffs"], 0);
  }
}

}  // namespace
}  // namespace tidemark::simulator
