#include "restart/calls/log_state.h"

#include <cstdlib>

#include "restart/calls/strict_mode.h"
#include "restart/system/library_heap.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {

bool FirstReason::set_reason(const FixedMessage& reason) {
  if (is_claimed_.exchange(true)) return false;
  reason_ = reason;
  is_set_.store(true, std::memory_order_release);
  return true;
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

void note_unreplayable_operation(const FixedMessage& reason) {
  if (!is_log_active() || get_real_process_id() != log_state.process_id) return;
  if (is_replaying()) {
    report_divergence(FixedMessage("{}, which the log does not have", reason.get_text()));
  }
  note_unreproducible_event(reason);
  if (log_state.unreplayable_reason.set_reason(reason) && !RecordWriter::is_interrupted() &&
      !is_inside_library_heap()) {
    replicate_records();
  }
}

void note_unrebuildable_event(const FixedMessage& reason) {
  if (log_state.is_detached) {
    report_divergence(reason);
  }
  log_state.unreproducible_reason.set_reason(reason);
  // The trap has no further use before the next checkpoint, and children would inherit it.
  set_timestamp_trap(false);
}

void note_unreproducible_event(const FixedMessage& reason) {
  note_unrebuildable_event(reason);
  log_state.is_commit_checkpoint_required = true;
}

bool is_commit_checkpoint_required() { return log_state.is_commit_checkpoint_required; }

FixedMessage describe_overflow() {
  return FixedMessage("the results of the program's system calls in one interval exceed {} bytes",
                      log_state.options.max_pending_size_bytes);
}

void append_record(const CallRecord& record, std::span<const iovec> segments) {
  if (is_binding(record)) ++log_state.binding_record_count;
  if (is_log_active() && !log_state.writer.append_record(record, segments)) {
    note_unreplayable_operation(describe_overflow());
  }
}

}  // namespace tidemark
