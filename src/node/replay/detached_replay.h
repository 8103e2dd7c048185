#pragma once

#include "node/workers/process_launcher.h"
#include "node/workers/replay_watchdog.h"
#include "node/workers/storage_wait_meter.h"
#include "node/workers/worker_supervisor.h"

namespace tidemark {

// One call of ReplayHost::start_detached_replay(). Its process is killed with this object.
class DetachedReplay {
 public:
  struct Context {
    asio::io_context& io_context;
    const NodeOptions& options;
    ProcessLauncher& launcher;
    int node_memory_descriptor = -1;
  };

  // `on_finished` runs at most once, and may destroy this object.
  DetachedReplay(const Context& context, Rank rank, ReplaySettings settings,
                 std::function<void(ReplayOutcome)> on_finished)
      : context_(context),
        rank_(rank),
        settings_(std::move(settings)),
        on_finished_(std::move(on_finished)) {}

  void start_process(ReplayFiles files);
  void advance_time(ReplayWatchdog::Duration tick);

 private:
  void handle_report(ReplayReport report);
  void handle_exit(int wait_status);
  void handle_early_exit(int wait_status);
  void finish_replay(std::string error);

  const Context& context_;
  const Rank rank_;
  ReplaySettings settings_;
  std::function<void(ReplayOutcome)> on_finished_;
  std::vector<PageImage> pages_;
  std::optional<ReplayWatchdog> watchdog_;
  std::optional<StorageWaitMeter> storage_waits_;
  std::unique_ptr<NodeChannel> channel_;
  // The process may map them.
  std::shared_ptr<const ExternalChunks> external_chunks_;
  std::shared_ptr<const pid_t> process_;
  // Set once the process has ended, whose last reports may still be in the channel.
  std::optional<int> wait_status_;
  // For another process, if SIGKILL or SIGTERM ends the current one. An audit does not keep them.
  std::optional<ReplayFiles> rebuild_files_;
  // These count from the first such end.
  ReplayWatchdog::Duration retry_time_{};
  std::optional<ReplayWatchdog::Duration> next_start_time_;
  ReplayWatchdog::Duration retry_delay_{};
};

}  // namespace tidemark
