#pragma once

#include <chrono>
#include <functional>
#include <optional>

#include "channel/node_channel.h"
#include "common/signal_watcher.h"
#include "common/subprocess.h"

namespace tidemark {

// A child process at the other end of a channel. It dies with this object and with the thread that
// created it.
class WorkerProcess {
 public:
  // Receives the status of waitpid(), and may destroy the object.
  using ExitHandler = std::function<void(int wait_status)>;

  // Throws std::system_error if the command cannot be executed.
  WorkerProcess(asio::io_context& io_context, SubprocessOptions options, const NodeChannel& channel,
                ExitHandler on_exit);
  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;

  // The ID may name another process once this one has exited.
  pid_t get_process_id() const { return process_.get_process_id(); }
  bool has_exited() { return process_.poll_status().has_value(); }
  // Reports the exit if only the thread of disk_calls.h remains. While that waits for a hung disk,
  // waitpid() does not return the process.
  void detect_blocked_exit();
  // Likewise for a wrapper that only waits for `program_id`, and so would wait for that disk. It is
  // killed, and counts as successful, once the program has been blocked for a while with status 0.
  void detect_blocked_program(pid_t program_id);

 private:
  void abandon_process(int wait_status);
  void report_exit();

  ExitHandler on_exit_;
  // The watcher exists before the process does, so it misses no exit.
  SignalWatcher child_signals_;
  Subprocess process_;
  std::optional<std::chrono::steady_clock::time_point> blocked_program_time_;
};

}  // namespace tidemark
