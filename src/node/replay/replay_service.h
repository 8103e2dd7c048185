#pragma once

#include <list>
#include <set>

#include "diagnosis/profiler.h"
#include "node/checkpoints/checkpoint_timer.h"
#include "node/replay/detached_replay.h"
#include "protocol/engine/node_protocol.h"

namespace tidemark {

// The ReplayHost of a real node. It also asks the workers for their periodic checkpoints.
class ReplayService final : public ReplayHost {
 public:
  // It only stores the reference to `protocol`, which may be constructed later.
  ReplayService(asio::io_context& io_context, const NodeOptions& options, NodeProtocol& protocol,
                ProcessLauncher& launcher, int node_memory_descriptor, const Profiler& profiler,
                CheckpointStatistics& statistics);

  // The rank's worker takes checkpoints from now on.
  void add_worker(Rank rank, bool has_replayed);
  // Also cancels prepare_replay().
  void remove_worker(Rank rank);
  // Keeps the file of a CheckpointRequest until the protocol acknowledges the request.
  void offer_checkpoint(Rank rank, const CheckpointRequest& request, FileDescriptor file);
  void withdraw_checkpoint(Rank rank);
  // Logs the reason unless the rank has had one of its kind, or has no checkpoint since its last.
  void handle_lost_protection(Rank rank, const std::string& reason);
  // Opens the files from which the rank's next worker replays.
  void prepare_replay(const ReplayPlan& plan, std::function<void(ReplayFiles)> on_opened);
  void open_replay_files(const ReplayPlan& plan, std::function<void(ReplayFiles)> on_opened) {
    store_.open_replay_files(plan.shard, plan.checkpoint, std::move(on_opened));
  }
  void handle_tick(std::chrono::steady_clock::duration interval);
  // Returns the ranks whose prepare_replay() waits for a stalled disk, and that should use the
  // checkpoint of a backup instead. It returns no rank twice.
  std::vector<Rank> take_stalled_ranks(const Configuration* configuration);
  bool is_disk_hung() const { return store_.is_write_overdue(); }

  void open_checkpoint(ShardId shard, CheckpointId checkpoint,
                       const InputLogSummary& earlier_inputs) override;
  InputLogSummary summarize_input_log(ShardId shard, CheckpointId checkpoint) const override;
  void adopt_checkpoint(ShardId shard, CheckpointId checkpoint) override;
  uint64_t count_shared_bytes(const PartAddress& address) const override {
    return store_.count_shared_bytes(address);
  }
  void read_checkpoint_part(const PartAddress& address, size_t size,
                            std::function<void(Bytes)> on_read) override;
  void store_checkpoint_part(const PartAddress& address, Bytes bytes,
                             std::function<void()> on_stored,
                             std::function<void()> on_missing_chunk) override;
  void store_inputs(ShardId shard, Bytes bytes) override;
  void record_commit(ShardId shard) override { store_.record_commit(shard); }
  bool has_input_backlog() const override { return store_.has_input_backlog(); }
  void retain_checkpoints(ShardId shard, std::vector<CheckpointId> checkpoints) override;
  std::string get_storage_error(ShardId shard) const override { return store_.get_error(shard); }
  std::shared_ptr<void> start_detached_replay(
      const ReplayPlan& plan, std::vector<PageSet> pages,
      std::function<void(ReplayOutcome)> on_finished) override;
  std::shared_ptr<void> start_trial_restore(
      const ReplayPlan& plan, std::function<void(ReplayOutcome)> on_finished) override;
  void schedule_tick(std::function<void()> on_tick) override {
    tick_callbacks_.push_back(std::move(on_tick));
  }

 private:
  using Clock = std::chrono::steady_clock;
  struct Offer {
    CheckpointRequest request;
    FileDescriptor file;
  };

  void record_disk_use();
  std::shared_ptr<void> start_process(const ReplayPlan& plan, ReplaySettings settings,
                                      std::function<void(ReplayOutcome)> on_finished);

  const DetachedReplay::Context context_;
  NodeProtocol& protocol_;
  const Profiler& profiler_;
  CheckpointStatistics& statistics_;
  CheckpointStore store_;
  CheckpointTimer timer_;
  std::set<Rank> ranks_;
  std::map<Rank, Offer> offers_;
  // The callbacks of prepare_replay(), to which the store has weak references.
  std::map<Rank, std::shared_ptr<std::function<void(ReplayFiles)>>> preparations_;
  // They have been relocated from this node once, or have run here and may need its local files.
  std::set<Rank> pinned_ranks_;
  std::list<std::weak_ptr<DetachedReplay>> detached_replays_;
  std::vector<std::function<void()>> tick_callbacks_;
  std::map<Rank, std::set<std::string>> logged_reasons_;
  std::set<Rank> unprotected_ranks_;
  // Those of which this node has warned.
  std::set<std::string> unordered_causes_;
};

}  // namespace tidemark
