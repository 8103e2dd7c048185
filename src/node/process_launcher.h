#pragma once

#include <list>

#include "node/checkpoint_store.h"
#include "node/worker_process.h"

namespace tidemark {

// Starts the node's auxiliary processes: shadows and detached replays. A killed one is reaped in
// the background, because freeing its memory may take longer than the failure timeout.
class ProcessLauncher {
 public:
  ProcessLauncher(asio::io_context& io_context, NodeId node)
      : io_context_(io_context), node_(node) {}

  // Destroying the result kills the process and cancels `on_exit`. Throws std::system_error.
  [[nodiscard]] std::shared_ptr<void> start_process(SubprocessOptions options,
                                                    const NodeChannel& channel,
                                                    WorkerProcess::ExitHandler on_exit);
  // See ShadowHost.
  [[nodiscard]] std::shared_ptr<void> start_shadow(const ShadowProgram& program,
                                                   const NodeChannel& channel, int input_descriptor,
                                                   std::function<void()> on_exit);
  std::vector<pid_t> get_process_ids() const;
  // Kills and reaps all processes, so that the node's processor time includes theirs.
  void end_processes() { children_.clear(); }

 private:
  struct Child {
    // It is empty once the process has been killed.
    WorkerProcess::ExitHandler on_exit;
    std::optional<WorkerProcess> process;
  };

  asio::io_context& io_context_;
  const NodeId node_;
  std::list<std::shared_ptr<Child>> children_;
  bool has_logged_shadow_error_ = false;
};

// Makes the process restore the checkpoint of `files`; see kRestoreVariable.
void add_replay_files(SubprocessOptions& options, const ReplayFiles& files);

}  // namespace tidemark
