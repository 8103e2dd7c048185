// PendingSuffixes: locks that pass on before their release is replicated.
#include <gmock/gmock.h>

#include "common/serialization.h"
#include "protocol/node_fixture.h"
#include "protocol/replication/pending_suffixes.h"
#include "simulator/simulation.h"

namespace tidemark::simulator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Node 0 has the primaries of shards 0 and 1, and node 1 their backups.
class Suffixes : public testing::Test {
 protected:
  static constexpr NodeId kOtherNode{1};

  Suffixes() {
    const ShardPlacement local{{{NodeId{0}, true}, {kOtherNode, true}}};
    const ShardPlacement remote{{{kOtherNode, true}}};
    node_.configuration = std::make_shared<Configuration>(Configuration{
        .members = {{NodeId{0}}, {kOtherNode}}, .shards = {local, local, remote, remote, remote}});
    node_.replicas.enter_epoch();
    log_.synchronize_logs([] {});
    for (const ShardId shard : {ShardId{0}, ShardId{1}}) acknowledge_log(shard);
  }

  const ShardReplica& get_replica(ShardId shard) { return node_.replicas.get_replica(shard); }

  void acknowledge_log(ShardId shard) {
    log_.handle_message(kOtherNode, LogAck{shard, get_replica(shard).get_log_index()});
    for (const Continuation& continuation : std::exchange(node_.continuations, {})) continuation();
  }

  bool commit_and_publish(ShardId shard) {
    log_.append_entry(shard, CommitEntry{});
    return suffixes_.publish_suffix(shard);
  }

  static LogSuffix create_suffix(ShardId shard, const std::vector<LogEntry>& entries) {
    return {.shard = shard,
            .origin = kOtherNode,
            .first_index = 1,
            .last_index = entries.size(),
            .entries = encode_value(entries)};
  }

  static std::vector<ShardId> list_shards(const std::vector<LogSuffix>& suffixes) {
    std::vector<ShardId> shards;
    shards.reserve(suffixes.size());
    for (const LogSuffix& suffix : suffixes) shards.push_back(suffix.shard);
    return shards;
  }

  std::vector<ShardId> list_witnessed_shards(ShardId shard, uint64_t index) {
    return list_shards(std::get<WitnessEntry>(get_replica(shard).get_entry(index)).suffixes);
  }

  EventLoop loop_{1, nullptr};
  MemoryPageStore store_{loop_};
  testing::NiceMock<MockHost> host_;
  NodeState node_{NodeId{0}, {.has_early_release = true}, host_, store_, nullptr};
  const Configuration tree_configuration_{.members = {{NodeId{0}}}, .shards = {{{{NodeId{0}}}}}};
  const NodeTree tree_{tree_configuration_, NodeId{0}, 1};
  const Endpoint<ReplicationMessage> endpoint_{node_.environment, tree_, [](auto&&...) {}};
  Replicator log_{endpoint_, node_.replicas};
  bool are_outputs_announced_ = true;
  PendingSuffixes suffixes_{node_.environment, log_, node_.replicas.get_suffix_store(),
                            [this] { return are_outputs_announced_; }};
};

TEST_F(Suffixes, StayPendingUntilAnyLocalLogIsAcknowledged) {
  ASSERT_TRUE(commit_and_publish(ShardId{0}));
  EXPECT_THAT(list_witnessed_shards(ShardId{1}, 1), ElementsAre(ShardId{0}));
  EXPECT_THAT(list_shards(suffixes_.list_suffixes()), ElementsAre(ShardId{0}));
  acknowledge_log(ShardId{1});
  EXPECT_THAT(suffixes_.list_suffixes(), IsEmpty());
}

TEST_F(Suffixes, OfAGrantAreLoggedAndForwarded) {
  bool is_accepted = false;
  suffixes_.accept_suffixes({create_suffix(ShardId{2}, {CommitEntry{}})},
                            [&] { is_accepted = true; });
  EXPECT_TRUE(is_accepted);
  for (const ShardId shard : {ShardId{0}, ShardId{1}})
    EXPECT_THAT(list_witnessed_shards(shard, 1), ElementsAre(ShardId{2}));
  EXPECT_THAT(list_shards(suffixes_.list_suffixes()), ElementsAre(ShardId{2}));
}

TEST_F(Suffixes, AreNotShownToAnUnprotectedRank) {
  are_outputs_announced_ = false;
  EXPECT_FALSE(commit_and_publish(ShardId{0}));
  unsigned accepted_count = 0;
  // The second grant has a suffix that is already pending.
  for (unsigned count = 0; count < 2; ++count) {
    suffixes_.accept_suffixes({create_suffix(ShardId{2}, {CommitEntry{}})},
                              [&] { ++accepted_count; });
  }
  EXPECT_EQ(accepted_count, 0);
  acknowledge_log(ShardId{1});
  EXPECT_EQ(accepted_count, 2);
}

TEST_F(Suffixes, AreLimitedInSizeAndCount) {
  node_.options.max_pending_suffix_size = node_.options.max_large_suffix_count = 1;
  EXPECT_TRUE(commit_and_publish(ShardId{0}));
  EXPECT_FALSE(commit_and_publish(ShardId{1}));
  acknowledge_log(ShardId{1});
  EXPECT_TRUE(commit_and_publish(ShardId{1}));
  node_.options.max_suffix_size = 1;
  EXPECT_FALSE(commit_and_publish(ShardId{1}));
  EXPECT_EQ(node_.statistics.refused_suffix_count, 2);
}

TEST_F(Suffixes, OmitThePagesThatAreAlreadyUnsent) {
  CommitEntry commit;
  for (uint32_t index = 0; index < 400; ++index) commit.unsent_pages.push_back({BlockId{index}, 5});
  log_.append_entry(ShardId{0}, commit);
  acknowledge_log(ShardId{0});
  commit.unsent_pages[200].pages = 7;
  log_.append_entry(ShardId{0}, commit);
  const auto entries =
      decode_value<std::vector<LogEntry>>(log_.encode_suffix(ShardId{0}, 200).value().entries);
  EXPECT_THAT(std::get<CommitEntry>(entries.value().at(0)).unsent_pages,
              ElementsAre(commit.unsent_pages[0], commit.unsent_pages[200]));
}

TEST_F(Suffixes, AreRestoredOnceAndWithTheirDependencies) {
  const std::vector<LogSuffix> suffixes{create_suffix(ShardId{0}, {WitnessEntry{}, CommitEntry{}}),
                                        create_suffix(ShardId{2}, {CommitEntry{}})};
  EXPECT_THAT(log_.restore_suffixes(suffixes), ElementsAre(ShardId{0}));
  EXPECT_THAT(log_.restore_suffixes(suffixes), IsEmpty());
  EXPECT_EQ(get_replica(ShardId{0}).get_record().interval, IntervalId{1});
  EXPECT_THAT(list_witnessed_shards(ShardId{0}, 1), testing::Contains(ShardId{2}));
  EXPECT_TRUE(log_.get_suffix_store().get_suffixes().contains(ShardId{2}));
}

// In each step, every rank increments one counter under one lock. The node of a holder crashes
// with stalled logs. Stops at the first violation.
SweepResult run_counter_chains(Defect defect, uint64_t seed_count) {
  SweepResult total;
  for (uint64_t seed = 1; seed <= seed_count && total.violations.empty(); ++seed) {
    const uint32_t rank_count = seed % 2 == 0 ? 8 : 15;
    Scenario scenario{create_layout(seed % 2 == 0 ? 8 : 5, rank_count, 2)};
    scenario.options.has_early_release = true;
    scenario.options.min_combining_node_count = 1;
    scenario.timing.slow_component_percent = 0;
    scenario.defect = defect;
    Program& program = scenario.program;
    program.region_sizes = {(rank_count + 1) * kPageSize};
    program.cells = {{0, rank_count * kPageSize}};
    constexpr uint64_t kStepCount = 5;
    for (uint32_t rank = 0; rank < rank_count; ++rank) {
      std::vector<Instruction> instructions;
      for (uint64_t step = 0; step < kStepCount; ++step) {
        instructions.insert(
            instructions.end(),
            {{Opcode::acquire}, {Opcode::increment}, {Opcode::release}, {Opcode::barrier}});
      }
      instructions.insert(instructions.end(),
                          {{Opcode::verify, 0, kStepCount * rank_count}, {Opcode::finalize}});
      program.cells.push_back({0, rank * kPageSize});
      program.ranks.push_back({instructions, rank + 1});
    }
    enable_checkpoints(scenario, {.output_percent = 2, .request_percent = 0});
    // Each step has two grants for each rank.
    scenario.faults = {{FaultKind::crash_with_stalled_logs, "Granted",
                        uint64_t{6} * rank_count + 1 + seed / 2 % (rank_count / 2)}};
    const SimulationResult result = run_simulation(scenario, seed);
    if (!result.violation.empty()) total.violations[seed] = result.violation;
    for (const auto& [name, count] : result.coverage) total.coverage[name] += count;
  }
  return total;
}

TEST(EarlyRelease, RecoveryCompletesTheCommitsThatSurvivorsHaveSeen) {
  SweepResult result = run_counter_chains(Defect::none, 300);
  EXPECT_THAT(result.violations, IsEmpty());
  EXPECT_GT(result.coverage["early release: restored suffix"], 0);
  EXPECT_GT(result.coverage["early release: discarded with an observer"], 0);
}

class BrokenEarlyRelease : public testing::TestWithParam<Defect> {};

TEST_P(BrokenEarlyRelease, IsDetected) {
  // One seed in 75 shows the rarest defect, and any change of the protocol changes which ones.
  EXPECT_THAT(run_counter_chains(GetParam(), 3000).violations,
              testing::Contains(testing::Pair(testing::_, testing::ContainsRegex("^(I1|P1)"))));
}

INSTANTIATE_TEST_SUITE_P(Defects, BrokenEarlyRelease,
                         testing::Values(Defect::missing_restoration, Defect::missing_witnesses,
                                         Defect::missing_forwarding));

TEST(EarlyRelease, KeepsAllPromisesWithDiffs) {
  SweepResult result = run_sweep({.seed_count = 100,
                                  .has_conditions_and_snapshots = true,
                                  .has_checkpoints = true,
                                  .extensions = {.has_hot_locks = true}});
  EXPECT_THAT(result.violations, IsEmpty());
  for (const char* name : {"early release: published", "early release: refused by a limit",
                           "early release: delayed grant"}) {
    EXPECT_GT(result.coverage[name], 0) << name;
  }
}

TEST(EarlyRelease, KeepsAllPromisesWithUnsentPages) {
  SweepResult result = run_sweep({.seed_count = 100,
                                  .extensions = {.has_link_stalls = true, .has_hot_locks = true},
                                  .has_automatic_replication = true});
  EXPECT_THAT(result.violations, IsEmpty());
  EXPECT_GT(result.coverage["early release: published"], 0);
}

TEST(EarlyRelease, RequiresCheckpoints) {
  SweepResult result = run_sweep({.seed_count = 20, .extensions = {.has_hot_locks = true}});
  EXPECT_THAT(result.violations, IsEmpty());
  EXPECT_EQ(result.coverage["early release: published"], 0);
}

}  // namespace
}  // namespace tidemark::simulator
