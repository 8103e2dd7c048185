#pragma once

#include <asio/steady_timer.hpp>
#include <functional>
#include <future>
#include <memory>

#include "common/subprocess.h"
#include "node/wrappers/command_survey.h"
#include "protocol/types/replay_host.h"
#include "protocol/types/restart_options.h"

namespace tidemark {

// Everything that a node knows about the processes around one worker's program: its wrappers,
// filters and background commands. No restart runs them again. Each of them is continued by the
// node, is shown to have no further effect, or makes a restart unverified; see
// docs/reference/wrappers.md.
//
// All functions and handlers run on the thread of `io_context`, and none waits for a file system.
class WrapperMonitor {
 public:
  struct Handlers {
    // prepare_request() may now return true. It may destroy the monitor.
    std::function<void()> on_ready;
    // The reason follows "the result of rank R is unverified: ".
    std::function<void(const std::string& reason)> on_unverified_result;
    // For a warning that the job prints only once, whichever ranks have it.
    std::function<void(const std::string& text)> on_warning;
  };

  // `options` outlives this object.
  WrapperMonitor(asio::io_context& io_context, Rank rank, const RestartOptions& options,
                 const WorkerStart& start, Handlers handlers);

  // Completes the options of the process, which have the job's command and the node's pipes. For a
  // restore of `checkpoint_descriptor` it replaces the command by the stub, unless the command is
  // the program itself and runs no code before the restore. Returns descriptors that must stay open
  // until the process has started. Throws std::system_error.
  [[nodiscard]] std::vector<FileDescriptor> prepare_process(SubprocessOptions& process,
                                                            int checkpoint_descriptor);
  // Answers ReplayStarted.
  void start_repetition();
  // For a periodic call. It reports the errors of a restored process's streams.
  void check_streams();

  // Returns whether the node may handle `request`, which is the worker's oldest one.
  bool prepare_request(const WorkerRequest& request, pid_t command_id, pid_t program_id);
  // For the handling of a CheckpointRequest.
  WrapperState record_checkpoint();
  // Waits until a wrapper's tee has copied the program's output, and then calls `on_offset` with
  // the size of that output. It is absent without a tee, and after an error.
  void measure_tee_output(std::function<void(std::optional<uint64_t>)> on_offset);
  // If so, Handlers::on_ready follows.
  bool is_busy() const { return task_.valid(); }
  // See TeeFile::get_input_name(). It is empty without a tee.
  std::string get_tee_input_name() const { return tee_ ? tee_->get_input_name() : ""; }
  // For a command that has succeeded. Returns whether its filters have finished. Call it
  // repeatedly until they have.
  bool prepare_exit();
  // The program was killed, and the command has ended with `wait_status`.
  void record_kill(int wait_status);

  // Whether the program has wrappers, which do nothing after its success.
  bool is_only_waiting() const;
  // Returns why the rank must not move to another node, or "".
  std::string get_move_obstacle() const;

 private:
  using Clock = std::chrono::steady_clock;
  // It runs on the event loop after its task, and may start another one.
  using Completion = std::function<void()>;

  // `task` runs on another thread, which may outlive this object.
  void start_task(std::function<Completion()> task);
  void poll_task(Clock::duration delay);
  void start_survey();
  void finish_survey(CommandSurvey survey);
  void start_flush();
  void start_finish();
  void record_tee_error(const std::string& error);

  asio::io_context& io_context_;
  const Rank rank_;
  const RestartOptions& options_;
  const bool is_restored_;
  const Handlers handlers_;
  CommandDescription command_;
  WrapperState state_;
  unsigned survey_count_ = 0;
  size_t ancestor_count_ = 0;
  // See ProbeResult.
  std::string reporting_ancestor_;
  OutputFilters filters_;
  std::shared_ptr<TeeFile> tee_;
  // It equals `tee_` for a restored process.
  std::shared_ptr<RestoredTee> restored_tee_;
  // Replaces a wrapper's input pipe, and has one byte until some process reads it.
  FileDescriptor input_placeholder_;

  std::future<Completion> task_;
  // Its wait has a weak reference.
  std::shared_ptr<asio::steady_timer> task_timer_;
  bool is_surveyed_ = false;
  bool is_tee_flushed_ = false;
  bool is_exit_prepared_ = false;
  std::optional<Clock::time_point> filter_warning_time_;
};

}  // namespace tidemark
