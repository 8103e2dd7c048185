#pragma once

#include <list>

#include "node/checkpoints/checkpoint_store.h"
#include "node/workers/worker_process.h"

namespace tidemark {

// Starts the node's detached replays. A killed process is reaped in the background, because freeing
// its memory may take longer than the failure timeout.
class ProcessLauncher {
 public:
  explicit ProcessLauncher(asio::io_context& io_context) : io_context_(io_context) {}

  // Returns the ID of the process. Destroying the result kills the process and cancels `on_exit`.
  // Throws std::system_error.
  [[nodiscard]] std::shared_ptr<const pid_t> start_process(SubprocessOptions options,
                                                           const NodeChannel& channel,
                                                           WorkerProcess::ExitHandler on_exit);
  // Kills and reaps all processes, so that the node's processor time includes theirs.
  void end_processes() { children_.clear(); }

 private:
  struct Child {
    // It is empty once the process has been killed.
    WorkerProcess::ExitHandler on_exit;
    std::optional<WorkerProcess> process;
  };

  asio::io_context& io_context_;
  std::list<std::shared_ptr<Child>> children_;
};

// Makes the process restore the checkpoint of `files`; see kRestoreVariable.
void add_replay_files(SubprocessOptions& options, const ReplayFiles& files);

}  // namespace tidemark
