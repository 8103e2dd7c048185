#include "restart/log/log_state.h"

#include <csignal>
#include <cstdlib>

#include "restart/log/strict_mode.h"
#include "restart/system/library_heap.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {

bool FirstReason::set_reason(const FixedMessage& reason) {
  if (is_claimed_) return false;
  // A signal handler on this thread would wait forever in wait_for_writer().
  const unsigned long all_signals = ~0UL;
  unsigned long previous_signals = 0;
  call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, &all_signals, &previous_signals, sizeof all_signals);
  const bool is_first = !is_claimed_.exchange(true);
  if (is_first) {
    reason_ = reason;
    is_set_.store(true, std::memory_order_release);
  }
  call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &previous_signals, nullptr, sizeof all_signals);
  return is_first;
}

void FirstReason::wait_for_writer() const {
  while (is_claimed_ && !is_set()) call_kernel(SYS_sched_yield);
}

void FirstReason::clear_reason() {
  is_set_ = false;
  is_claimed_ = false;
}

std::optional<std::string> FirstReason::get_reason() const {
  if (!is_set()) return std::nullopt;
  return reason_.get_text();
}

void report_divergence(const FixedMessage& difference) {
  const LibraryScope scope;
  log_state.options.report_divergence(difference.get_text());
  std::abort();
}

void fail_replay(const FixedMessage& reason) {
  const LibraryScope scope;
  log_state.options.report_replay_failure(reason.get_text());
  std::abort();
}

void replicate_records() {
  const LibraryScope scope;
  const int saved_errno = errno;
  log_state.options.replicate_records();
  errno = saved_errno;
}

void replicate_unreplayable_reason() {
  // The number is read first, because a checkpoint can start another log during this function.
  const uint64_t log_number = log_state.log_number;
  if (log_state.unprotected_log_number == log_number ||
      get_real_process_id() != log_state.process_id || RecordWriter::is_interrupted() ||
      is_inside_library_heap()) {
    return;
  }
  log_state.unreplayable_reason.wait_for_writer();
  if (!log_state.unreplayable_reason.is_set()) return;
  replicate_records();
  log_state.unprotected_log_number = log_number;
}

void stop_log(const FixedMessage& reason) {
  if (is_log_active() && get_real_process_id() == log_state.process_id) {
    if (is_replaying()) {
      report_divergence(FixedMessage("{}, which the log does not have", reason.get_text()));
    }
    require_commit_checkpoint(reason);
    log_state.unreplayable_reason.set_reason(reason);
  }
  replicate_unreplayable_reason();
}

void disable_replay(const FixedMessage& reason) {
  stop_log(reason);
  log_state.hooks.mark_undo_journal(reason);
}

void stop_log_for_subprocess(const FixedMessage& reason) {
  if (is_log_active() && get_real_process_id() == log_state.process_id) {
    log_state.is_stopped_for_subprocess = true;
  }
  disable_replay(reason);
}

bool is_log_stopped_for_subprocess() { return log_state.is_stopped_for_subprocess; }

void disable_page_rebuild(const FixedMessage& reason) {
  if (log_state.is_detached) {
    report_divergence(reason);
  }
  log_state.unreproducible_reason.set_reason(reason);
  // The trap has no further use before the next checkpoint, and children would inherit it.
  set_timestamp_trap(false);
}

void require_commit_checkpoint(const FixedMessage& reason, bool is_repeatable) {
  disable_page_rebuild(reason);
  log_state.commit_checkpoint_reason.set_reason(reason);
  log_state.is_commit_checkpoint_required = true;
  if (!is_repeatable) log_state.has_new_event = true;
}

bool is_commit_checkpoint_required() { return log_state.is_commit_checkpoint_required; }

std::optional<std::string> get_commit_checkpoint_reason() {
  return log_state.commit_checkpoint_reason.get_reason();
}

FixedMessage describe_overflow() {
  return FixedMessage("the results of the program's system calls in one interval exceed {} bytes",
                      log_state.options.max_pending_size_bytes);
}

void append_record(const CallRecord& record, std::span<const iovec> segments) {
  if (is_binding(record)) ++log_state.binding_record_count;
  if (is_log_active() && !log_state.writer.append_record(record, segments)) {
    stop_log(describe_overflow());
  }
}

}  // namespace tidemark
