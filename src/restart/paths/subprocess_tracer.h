// Checks the paths that a rank's subprocesses use, and records those that they or its wrappers
// change. The tracer is a process of its own, because the program's wait() would take the events of
// a tracing thread. It shares the rank's memory, but no descriptor, and wait() does not see it. It
// exits at its first finding, once no subprocess is left, and with the rank.
#pragma once

#include <atomic>
#include <optional>

#include "restart/log/log_state.h"
#include "restart/paths/path_classifier.h"
#include "restart/paths/traced_changes.h"

namespace tidemark {

enum class TraceScope : uint8_t {
  subprocesses,
  // The calling process too, which then executes the job's command. The tracer keeps the old
  // memory, and ends in end_command_trace().
  command,
};

// Where the tracer records changes.
TracedChanges& get_traced_changes();

// Whether the caller's tracer belongs to a process that has finished its setup.
bool is_traced_by_rank();

// Its methods are async-signal-safe.
class SubprocessTracer {
 public:
  // Precedes the creation of a process, on any thread. `classifier` must never be destroyed.
  // Without it, no path is a violation.
  void start_tracer(const PathClassifier* classifier, TraceScope scope = TraceScope::subprocesses);
  // For a process without the call filter, whose children cannot attach themselves. Under
  // TraceScope::subprocesses, the thread is traced only until it has created its next process.
  void attach_calling_thread();
  // At the end of the setup. A traced process could have no checkpoint.
  void detach_calling_thread();
  // These three are for an object that stands for the tracer of the job's command, which has
  // `tracer_id`. The first copies its changes to the empty get_traced_changes(). The wrappers stay
  // traced, because this process may be only a helper of theirs.
  void leave_command_trace(int tracer_id);
  // Follows attach_calling_thread(). The process has changed the absolute `path` meanwhile.
  static void report_change(const char* path);
  // Returns once no wrapper is traced.
  void end_command_trace();
  int get_process_id() const { return tracer_id_; }
  // In a new process, before its system calls. Returns once the tracer sees them, or has exited.
  void attach_calling_process();
  // Ends and reaps the tracer unless a subprocess still needs it, because the program would find it
  // among its children. With `are_threads_suspended`, no creation of a process is in progress.
  void end_idle_tracer(bool are_threads_suspended);
  // The tracer shares the rank's mappings, but uses none of the program's.
  bool is_tracer(int process_id) const { return process_id == tracer_id_; }
  // Returns what a subprocess has done outside the classes of paths, or why that is unknown.
  std::optional<FixedMessage> find_violation() const;
  // A subprocess that loads the library during the setup leaves the trace, because it may become
  // the rank. Its outputs are unknown.
  bool has_untraced_subprocess() const { return has_untraced_subprocess_; }
  bool has_started() const { return tracer_id_ != 0; }
  // In a restored process, which has no tracer.
  void reset_state();

 private:
  [[noreturn]] static void run_tracer(SubprocessTracer* tracer);
  void serve_requests();
  void handle_stop(int thread_id, int wait_status);
  void request_attachment(int thread_id);
  void check_call(int thread_id);
  void check_path(int thread_id, int directory, std::string_view path, PathAccess access,
                  bool follows_link);
  [[noreturn]] void exit_with_violation(const FixedMessage& violation);
  bool is_tracer_running() const;

  std::atomic<const PathClassifier*> classifier_ = nullptr;
  TraceScope scope_ = TraceScope::subprocesses;
  int parent_id_ = 0;
  std::atomic<bool> is_requested_ = false;
  // It is set once the tracer has closed its descriptors, and negative if there is no tracer.
  std::atomic<int> tracer_id_ = 0;
  // The last child that has attached itself. A child of vfork() shares it with its parent.
  std::atomic<int> attached_id_ = 0;
  // The calls of start_tracer() whose process has not attached itself yet.
  std::atomic<int> expected_process_count_ = 0;
  // A thread is inside end_idle_tracer().
  std::atomic<bool> is_ending_ = false;
  // That thread waits until the tracer clears it, or exits.
  std::atomic<bool> is_end_requested_ = false;
  std::atomic<bool> has_finished_setup_ = false;
  std::atomic<bool> has_untraced_subprocess_ = false;
  std::atomic<bool> has_violation_ = false;
  FixedMessage violation_;
};

}  // namespace tidemark
