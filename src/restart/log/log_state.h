// The state that the parts of the call log share. Images contain it. Nothing here allocates, so the
// SIGSYS handler may use all of it.
#pragma once

#include <fmt/format.h>

#include <array>
#include <atomic>
#include <string_view>
#include <vector>

#include "common/posix.h"
#include "restart/log/interface.h"
#include "restart/log/record_reader.h"
#include "restart/log/record_writer.h"
#include "restart/system/library_thread.h"

namespace tidemark {

// A text of bounded size.
class FixedMessage {
 public:
  FixedMessage() = default;
  template <class... Arguments>
  explicit FixedMessage(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    fmt::format_to_n(text_.data(), text_.size() - 1, format, std::forward<Arguments>(arguments)...);
  }

  const char* get_text() const { return text_.data(); }

 private:
  std::array<char, 640> text_{};
};

// The first of several reasons. Thread-safe.
class FirstReason {
 public:
  // Returns whether `reason` is the first.
  bool set_reason(const FixedMessage& reason);
  // Returns once no other thread is storing the first reason. Not for a forked child.
  void wait_for_writer() const;
  void clear_reason();
  bool is_set() const { return is_set_.load(std::memory_order_acquire); }
  std::optional<std::string> get_reason() const;
  // Requires is_set().
  const char* get_text() const { return reason_.get_text(); }

 private:
  std::atomic<bool> is_claimed_ = false;
  std::atomic<bool> is_set_ = false;
  FixedMessage reason_;
};

// The functions of higher layers that run around each record. install_call_filter() sets them.
struct RecordingHooks {
  // Sends the logged signals that have preceded the next record; see handled_signals.h.
  void (*repeat_signals)() = nullptr;
  // Sends the signals that a RecordingScope has deferred; see handler_scope.h.
  void (*send_deferred_signals)() = nullptr;
  // Precedes an operation that may change a file without an undo record; see undo_journal.h.
  void (*mark_undo_journal)(const FixedMessage& reason) = [](const FixedMessage&) {};
};

struct LogState {
  CallLogOptions options;
  RecordingHooks hooks;
  // The kernel's identifier of this process, which tells it from its children.
  int process_id = 0;
  // That of the rank's first process, which the program sees.
  int original_process_id = 0;
  // Whether a checkpoint precedes the present moment.
  bool has_started = false;
  bool is_restored = false;
  uint64_t restore_count = 0;
  bool is_detached = false;
  // The initial thread's present call has had its result from the log, maybe from the last record.
  bool is_call_replayed = false;
  // The threads between announce_fork() and finish_fork().
  std::atomic<int> forking_thread_count = 0;
  RecordWriter writer;
  CallRecordReader reader;
  FirstReason unreplayable_reason;
  // See stop_log_for_subprocess().
  std::atomic<bool> is_stopped_for_subprocess = false;
  std::atomic<bool> has_taken_unreplayable_record = false;
  // Each checkpoint starts a log with the next number.
  std::atomic<uint64_t> log_number = 0;
  // A log whose unreplayable_reason has reached the backup.
  std::atomic<uint64_t> unprotected_log_number = 0;
  FirstReason unreproducible_reason;
  // These two last until clear_replay_events().
  std::atomic<bool> is_commit_checkpoint_required = false;
  FirstReason commit_checkpoint_reason;
  // No commit checkpoint and no interval checkpoint follows the last such event.
  std::atomic<bool> has_new_event = false;
  // Since the last commit.
  size_t hint_count = 0;
  // Whether the log lacks the data of a hint since then, so that no replay could repeat an output.
  bool has_dropped_hint = false;
  std::atomic<uint64_t> binding_record_count = 0;
  std::array<std::atomic<uint64_t>, 3> stream_offsets{};
};

inline constinit LogState log_state;

// The argument of the last set_present_job().
const PresentJob& get_present_job();

// Set on the initial thread, except while it is inside a RecordingScope.
inline constinit thread_local bool is_recorded_thread [[gnu::tls_model("initial-exec")]] = false;

// See handler_scope.h.
inline constinit thread_local bool is_deferring_handlers [[gnu::tls_model("initial-exec")]] = false;

// Covers the recording or replay of one call. A signal handler that interrupts it is treated like
// another thread.
class RecordingScope {
 public:
  RecordingScope() {
    log_state.hooks.repeat_signals();
    is_deferring_handlers = true;
    set_recorded_thread(false);
  }
  RecordingScope(const RecordingScope&) = delete;
  RecordingScope& operator=(const RecordingScope&) = delete;
  ~RecordingScope() {
    set_recorded_thread(true);
    is_deferring_handlers = false;
    log_state.hooks.send_deferred_signals();
  }

 private:
  static void set_recorded_thread(bool is_recorded) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    is_recorded_thread = is_recorded;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  JobWaitScope wait_;
};

inline bool is_application_code() { return library_depth == 0 && !is_library_thread(); }
inline bool is_replaying() { return log_state.is_detached || !log_state.reader.is_at_end(); }
// Whether the log has, or will get, a record of each call of the initial thread.
inline bool is_log_active() {
  return log_state.has_started && !log_state.unreplayable_reason.is_set();
}

[[noreturn]] void fail_replay(const FixedMessage& reason);
[[noreturn]] void report_divergence(const FixedMessage& difference);
// Returns once the backup has all records.
void replicate_records();
// If any thread has stopped the log, returns once the backup no longer would replay it.
void replicate_unreplayable_reason();
// Precedes an operation that replay cannot repeat. In replay it fails.
void disable_replay(const FixedMessage& reason);
// Likewise for one that changes no file, or has its undo records.
void stop_log(const FixedMessage& reason);
// Likewise for a subprocess or its pipe. Until the next commit, a successor replays the log up to
// this point, runs the subprocess again, and marks the result as unverified.
void stop_log_for_subprocess(const FixedMessage& reason);
// An event that only an attached replay may pass. In a detached one it fails.
void disable_page_rebuild(const FixedMessage& reason);
// Likewise, for a value that no replay may get. The next commit takes a commit checkpoint, so that
// no replay passes the event on its way to a commit. Unless a replay after the last commit can
// repeat it, the next output takes an interval checkpoint.
void require_commit_checkpoint(const FixedMessage& reason, bool is_repeatable = false);
// The reason for a record that does not fit into the buffer.
FixedMessage describe_overflow();
// Appends a record unless recording has stopped. If the buffer is full, it stops the recording.
void append_record(const CallRecord& record, std::span<const iovec> segments = {});

}  // namespace tidemark
