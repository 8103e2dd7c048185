#pragma once

#include "protocol/types/replay_host.h"
#include "simulator/model_log.h"
#include "simulator/scenario.h"

namespace tidemark::simulator {

// The ReplayHost of a simulated node. Its disk is in memory, has delays, and fills up at random.
class MemoryReplayHost final : public ReplayHost {
 public:
  struct Handlers {
    // Runs the action as an event of the node, through NodeProtocol::run_continuation().
    std::function<void(Ticks delay, Action)> schedule_continuation;
    // The same for NodeProtocol::handle_storage_error().
    std::function<void(Ticks delay, ShardId)> schedule_error;
    std::function<bool(ShardId)> has_rank_exited;
  };

  MemoryReplayHost(EventLoop& loop, const Scenario& scenario, const CommitStates& states,
                   Handlers handlers)
      : loop_(loop), scenario_(scenario), states_(states), handlers_(std::move(handlers)) {}

  // Precedes a CheckpointRequest of the rank's worker.
  void offer_checkpoint(Rank rank, Bytes bytes) { offers_[to_shard(rank)] = std::move(bytes); }
  // Returns nothing after a storage error.
  std::optional<ReplayPoint> replay_rank(const ReplayPlan& plan, bool is_audit = false) const;
  ReplayOutcome read_replayed_pages(ReplayPoint point, const std::vector<PageSet>& pages) const;

  void open_checkpoint(ShardId shard, CheckpointId checkpoint,
                       const InputLogSummary& earlier_inputs) override;
  InputLogSummary summarize_input_log(ShardId shard, CheckpointId checkpoint) const override;
  void adopt_checkpoint(ShardId shard, CheckpointId checkpoint) override;
  uint64_t count_shared_bytes(const PartAddress& address) const override;
  void read_checkpoint_part(const PartAddress& address, size_t size,
                            std::function<void(Bytes)> on_read) override;
  void store_checkpoint_part(const PartAddress& address, Bytes bytes,
                             std::function<void()> on_stored,
                             std::function<void()> on_missing_chunk) override;
  void store_inputs(ShardId shard, Bytes bytes) override;
  bool has_input_backlog() const override { return backlog_count_ != 0; }
  void retain_checkpoints(ShardId shard, std::vector<CheckpointId> checkpoints) override;
  std::string get_storage_error(ShardId shard) const override;
  std::shared_ptr<void> start_detached_replay(
      const ReplayPlan& plan, std::vector<PageSet> pages,
      std::function<void(ReplayOutcome)> on_finished) override;
  std::shared_ptr<void> start_trial_restore(
      const ReplayPlan& plan, std::function<void(ReplayOutcome)> on_finished) override;
  void schedule_tick(std::function<void()> on_tick) override;

 private:
  struct StoredCheckpoint {
    std::vector<std::byte>& get_file(CheckpointFile file) {
      return file == CheckpointFile::image ? bytes : log;
    }

    std::vector<std::byte> bytes;
    std::vector<std::byte> log;
    bool has_part_with_base = false;
  };

  Ticks draw_disk_delay() { return loop_.draw_delay(scenario_.timing.channel_delay); }
  std::shared_ptr<void> schedule_outcome(ReplayOutcome outcome,
                                         std::function<void(ReplayOutcome)> on_finished);
  // Returns false if the shard has a storage error, which this call may cause.
  bool begin_write(ShardId shard);

  EventLoop& loop_;
  const Scenario& scenario_;
  const CommitStates& states_;
  const Handlers handlers_;
  std::map<ShardId, Bytes> offers_;
  std::map<ShardId, std::map<CheckpointId, StoredCheckpoint>> shards_;
  std::set<ShardId> failed_shards_;
  unsigned backlog_count_ = 0;
};

}  // namespace tidemark::simulator
