#include "restart/dispatch/call_log.h"

#include <sys/time.h>

#include <cstring>

#include "restart/clocks/clocks.h"
#include "restart/clocks/coarse_clocks.h"
#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/high_descriptors.h"
#include "restart/descriptors/reserved_descriptors.h"
#include "restart/descriptors/saved_descriptors.h"
#include "restart/dispatch/emulated_calls.h"
#include "restart/dispatch/hashed_reads.h"
#include "restart/dispatch/interval_checkpoints.h"
#include "restart/dispatch/live_calls.h"
#include "restart/dispatch/ordered_outputs.h"
#include "restart/dispatch/private_semaphores.h"
#include "restart/dispatch/process_resources.h"
#include "restart/dispatch/replayed_calls.h"
#include "restart/dispatch/shell_commands.h"
#include "restart/files/directory_listings.h"
#include "restart/files/directory_statuses.h"
#include "restart/files/host_dependency.h"
#include "restart/files/host_paths.h"
#include "restart/files/library_identities.h"
#include "restart/files/local_listings.h"
#include "restart/files/mapped_files.h"
#include "restart/files/path_changes.h"
#include "restart/files/saved_mappings.h"
#include "restart/files/scratch_directory.h"
#include "restart/files/subprocess_outputs.h"
#include "restart/files/undo_journal.h"
#include "restart/files/unlogged_inputs.h"
#include "restart/image/kernel_state.h"
#include "restart/image/process_image.h"
#include "restart/log/expected_record.h"
#include "restart/log/hints.h"
#include "restart/log/strict_mode.h"
#include "restart/log/unrestorable_state.h"
#include "restart/log/write_run.h"
#include "restart/openmp/parallel_regions.h"
#include "restart/openmp/pool_parking.h"
#include "restart/paths/revalidation.h"
#include "restart/process/call_filter.h"
#include "restart/process/code_scan.h"
#include "restart/process/descendants.h"
#include "restart/process/program_filters.h"
#include "restart/process/setup_state.h"
#include "restart/signals/deferred_signals.h"
#include "restart/signals/handled_signals.h"
#include "restart/signals/handler_scope.h"
#include "restart/signals/timer_overruns.h"
#include "restart/threads/thread_checks.h"
#include "restart/threads/thread_masks.h"
#include "restart/threads/thread_names.h"

namespace tidemark {
namespace {

constexpr const char* kChildProcessReason = "the program has a child process";

// The suspension makes the idle threads run. If the checkpoint fails, the next commit reports that.
constinit bool is_checkpoint_in_progress = false;

void append_unreplayable_record(std::vector<std::byte>& records, const std::string& reason) {
  CallRecord record{.kind = CallRecordKind::unreplayable, .data_size = reason.size() + 1};
  if (log_state.is_stopped_for_subprocess) {
    record.kind = CallRecordKind::hint;
    record.number = kSubprocessNumber;
  }
  const size_t position = records.size();
  records.resize(position + record.get_total_size());
  std::memcpy(&records[position], &record, sizeof record);
  std::memcpy(&records[position + sizeof record], reason.data(), reason.size());
}

// The reserve is for hints and commits, whose callers cannot send the buffer to the backup.
void map_record_buffer() {
  constexpr size_t kReserveDivisor = 8;
  const size_t size_bytes = log_state.options.max_pending_size_bytes;
  log_state.writer.map_buffer(size_bytes + size_bytes / kReserveDivisor);
}

void activate_log() {
  log_state.has_started = true;
  ++log_state.log_number;
  log_state.unreplayable_reason.clear_reason();
  log_state.has_taken_unreplayable_record = log_state.is_stopped_for_subprocess = false;
}

void reset_hint_limit() {
  log_state.hint_count = 0;
  log_state.has_dropped_hint = false;
}

// Frees what only a replay needs.
void finish_replay() {
  if (!log_state.reader.has_records() || is_replaying()) return;
  log_state.reader.clear_records();
  close_stream_copies();
}

}  // namespace

std::optional<std::string> install_call_filter(const CallLogOptions& options,
                                               const RankDirectories& directories) {
  if (get_real_thread_id() != get_real_process_id()) {
    return "a thread other than the initial one initialized the worker";
  }
  if (auto reason = prepare_filter(options.is_strict)) return reason;
  log_state.options = options;
  log_state.hooks = {.repeat_signals = repeat_signals_before_record,
                     .send_deferred_signals = unblock_deferred_signals,
                     .mark_undo_journal = mark_undo_journal_incomplete};
  log_state.original_process_id = log_state.process_id = get_real_process_id();
  map_record_buffer();
  identify_standard_streams();
  count_setup_filters();
  prepare_call_emulation();
  prepare_interval_checkpoints();
  record_loaded_libraries();
  record_scratch_directory(directories.scratch_directory);
  record_first_host(directories.common_directories);
  add_initial_dependency();
  const unsigned long signals = to_signal_bit(SIGSYS);
  call_kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, &signals, nullptr, sizeof signals);
  if (auto reason = apply_filter()) return reason;
  // An untrapped sigwait() could take kSuspendSignal.
  unblock_library_signals();
  inspect_setup_state(options.node_process_id);
  timer_overruns.read_kernel_counts();
  // The trap of this query enlarges the calling thread's stack.
  stack_t signal_stack{};
  ::sigaltstack(nullptr, &signal_stack);
  is_recorded_thread = true;
  redirect_clock_functions();
  redirect_system_function();
  redirect_semaphore_functions();
  redirect_backtrace_function();
  redirect_thread_name_functions();
  redirect_vdso();
  return std::nullopt;
}

std::vector<std::byte> take_records() {
  // The reason is read first, because no record may follow its own.
  const bool has_stopped = log_state.unreplayable_reason.is_set();
  std::vector<std::byte> records = log_state.writer.take_records();
  if (has_stopped && !log_state.has_taken_unreplayable_record.exchange(true)) {
    append_unreplayable_record(records, *get_unreplayable_reason());
  }
  return records;
}

uint64_t get_binding_record_count() { return log_state.binding_record_count; }

void mark_grant() {
  release_parked_threads();
  write_run.end_run();
  invalidate_shared_copies();
}

void mark_commit() {
  is_checkpoint_in_progress = false;
  write_run.end_run();
  reset_hint_limit();
  forget_abandoned_handlers();
  if (log_state.reader.is_in_tail()) check_ordered_outputs_repeated();
  coarse_clocks.reset_interval();
  reset_read_volume();
  if (!is_log_active()) {
    // No replay can reach this commit.
    log_state.is_stopped_for_subprocess = false;
    return;
  }
  skip_optional_hints();
  if (is_replaying()) {
    finish_interval_paths();
    expect_record(CallRecordKind::commit, 0, 0, "a commit");
    log_state.reader.consume_record();
    return;
  }
  finish_replay();
  if (!is_recorded_thread && get_real_thread_id() == log_state.process_id) {
    is_recorded_thread = true;
    log_state.unreplayable_reason.set_reason(
        FixedMessage("a signal handler left a system call with longjmp"));
  }
  finish_interval_writes();
  const CallRecord record{.kind = CallRecordKind::commit};
  // The caller holds locks that replicate_records() needs, and takes the records next.
  if (is_log_active() && !log_state.writer.append_record(record)) {
    log_state.unreplayable_reason.set_reason(describe_overflow());
  }
}

std::optional<std::string> get_unreplayable_reason() {
  return log_state.unreplayable_reason.get_reason();
}

std::optional<std::string> find_unreproducible_event() {
  if (!log_state.has_started) return "the rank has no checkpoint";
  if (log_state.is_detached) return std::nullopt;
  if (!is_checkpoint_in_progress) detect_thread_activity();
  if (auto reason = log_state.unreproducible_reason.get_reason()) return reason;
  return get_unreplayable_reason();
}

bool is_unreplayable_operation_in_progress() {
  return is_unrecorded_effect_in_progress() || has_open_ordered_output() || has_child_process();
}

std::optional<std::string> prepare_call_checkpoint() {
  release_parked_threads();
  if (is_replaying()) return "the replay has not ended";
  check_named_semaphore();
  if (auto reason = unrestorable_state.find_reason()) return reason;
  const bool has_child = has_child_process();
  check_subprocess_paths();
  if (has_child) return kChildProcessReason;
  collect_subprocess_outputs();
  // A failure cannot be reported inside save_call_state(), whose caller holds the worker's mutex.
  check_outputs_restored();
  finish_replay();
  sync_open_files();
  if (log_state.options.is_strict) scan_loaded_code();
  if (log_state.has_started) detect_thread_activity();
  inspect_threads_before_checkpoint();
  is_checkpoint_in_progress = true;
  return std::nullopt;
}

std::optional<std::string> save_call_state(bool is_inside_interval) {
  if (is_unrecorded_effect_in_progress() || has_open_ordered_output()) {
    return "a thread other than the initial one is writing output or reading the standard input";
  }
  // Another thread may have started one since prepare_call_checkpoint().
  if (has_child_process()) return kChildProcessReason;
  if (auto reason = unrestorable_state.find_reason()) return reason;
  clear_descendant_mark();
  get_subprocess_tracer().end_idle_tracer(/*are_threads_suspended=*/true);
  if (auto reason = find_high_descriptor()) return reason;
  if (auto reason = save_resources()) return reason;
  // Another thread's first call after its release already belongs to the new log.
  activate_log();
  log_state.unreproducible_reason.clear_reason();
  if (is_inside_interval) {
    clear_unlogged_inputs();
    reset_hint_limit();
  }
  clear_logged_statuses();
  clear_logged_library();
  // The next two events last, so another checkpoint before an output would not end them.
  const bool has_new_event = log_state.has_new_event && !is_inside_interval;
  record_saved_mappings();
  record_untrappable_code();
  log_state.has_new_event = has_new_event;
  return std::nullopt;
}

void start_call_log() {
  discard_saved_resources();
  start_event_detection();
}

void clear_replay_events() {
  log_state.is_commit_checkpoint_required = false;
  log_state.has_new_event = false;
  log_state.commit_checkpoint_reason.clear_reason();
  clear_unlogged_inputs();
}

void start_event_detection() {
  resume_ordered_regions();
  is_checkpoint_in_progress = false;
  if (log_state.is_detached) return;
  // The vDSO's own functions execute RDTSC.
  if (log_state.options.is_strict && is_vdso_redirected()) set_timestamp_trap(true);
  start_thread_checks();
}

std::array<uint64_t, 3> get_stream_offsets() {
  return {log_state.stream_offsets[0], log_state.stream_offsets[1], log_state.stream_offsets[2]};
}

void restore_call_state(std::span<const std::byte> committed_records,
                        std::span<const std::byte> tail_records, ReplayMode mode) {
  log_state.process_id = get_real_process_id();
  log_state.is_restored = true;
  ++log_state.restore_count;
  log_state.is_detached = mode != ReplayMode::attached;
  set_timestamp_trap(false);
  redirect_vdso();
  map_record_buffer();
  const size_t dropped_size = log_state.reader.load_records(committed_records, tail_records,
                                                            log_state.options.map_record_memory);
  set_removed_inputs(list_removed_inputs());
  load_directory_listings();
  load_directory_statuses();
  if (!log_state.is_detached) load_ordered_outputs();
  // Outside strict mode, the memory budget has room for an audit only as far as the ranks leave
  // any.
  if (mode == ReplayMode::detached && !log_state.options.is_strict) maximize_oom_score();
  if (log_state.is_detached) {
    // The default action of an alarm would end a replay that is slower than the original.
    const itimerval never{};
    call_kernel(SYS_setitimer, ITIMER_REAL, &never, nullptr);
  } else {
    if (const CallRecord* record = log_state.reader.get_unreplayable_record()) {
      fail_replay(FixedMessage("after the last checkpoint, {}",
                               reinterpret_cast<const char*>(record->get_data())));
    }
    if (log_state.reader.has_subprocess_marker()) report_repeated_subprocess();
    begin_signal_deferral();
    const bool has_host_changed = detect_host_change(committed_records, tail_records);
    append_record({.number = has_host_changed ? kHostChangeNumber : uint16_t{0},
                   .kind = CallRecordKind::discard,
                   .checksum = read_host_hash(),
                   .result = static_cast<int64_t>(dropped_size)});
  }
  start_revalidation();
  if (mode != ReplayMode::detached) prepare_file_search(list_path_changes());
  restore_resources(mode);
  if (mode == ReplayMode::attached) {
    clear_resumed_listings();
    reserve_logged_descriptors();
  }
}

bool has_unconsumed_records() { return !log_state.reader.is_at_end(); }

}  // namespace tidemark
