#include "restart/dispatch/live_calls.h"

#include <fcntl.h>
#include <sys/sysmacros.h>

#include <memory>

#include "restart/descriptors/descriptor_offsets.h"
#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_identities.h"
#include "restart/descriptors/file_locks.h"
#include "restart/descriptors/file_repair.h"
#include "restart/descriptors/high_descriptors.h"
#include "restart/descriptors/last_write.h"
#include "restart/descriptors/lock_uses.h"
#include "restart/descriptors/saved_descriptors.h"
#include "restart/descriptors/wrapper_descriptors.h"
#include "restart/dispatch/call_log.h"
#include "restart/dispatch/hashed_reads.h"
#include "restart/files/directory_removal.h"
#include "restart/files/host_paths.h"
#include "restart/files/kept_directories.h"
#include "restart/files/library_identities.h"
#include "restart/files/local_listings.h"
#include "restart/files/output_locks.h"
#include "restart/files/path_changes.h"
#include "restart/files/scratch_directory.h"
#include "restart/files/undo_journal.h"
#include "restart/log/attachment.h"
#include "restart/log/hints.h"
#include "restart/log/write_run.h"
#include "restart/process/translated_calls.h"
#include "restart/signals/handler_scope.h"

namespace tidemark {
namespace {

constinit std::atomic<int> unrecorded_effect_count = 0;
constinit FirstReason host_local_output;
constinit bool has_wrapper_input = false;
constinit bool has_consumed_input = false;

// For a call that reads or writes through a descriptor.
bool transfers_data(const Call& call) {
  return call.effect == Effect::read || call.effect == Effect::write;
}

DescriptorStatus inspect_descriptor(const Call& call) {
  // A child of vfork() shares this state, and may close every descriptor that it has inherited.
  if (call.effect != Effect::close || get_real_process_id() == log_state.process_id)
    mark_descriptor_used(call.get_descriptor());
  if (call.effect != Effect::close) check_descriptor_restored(call.get_descriptor());
  check_directory_offset(call);
  // The C library seeks back in its open streams at the exit.
  const bool is_independent = call.number == SYS_lseek && call.arguments[2] <= SEEK_CUR;
  if (call.effect != Effect::close && !is_independent) check_copy_valid(call.get_descriptor());
  if (!transfers_data(call)) return {};
  const DescriptorStatus descriptor = get_descriptor_status(call.get_descriptor());
  if (descriptor.stream == STDIN_FILENO && has_wrapper_input && log_state.is_restored) {
    fail_replay(
        FixedMessage("its standard input is a pipe from its wrapper; redirect a file instead"));
  }
  if (descriptor.stream == STDIN_FILENO && has_consumed_input) {
    fail_replay(FixedMessage(
        "it reads the standard input, of which the job before its snapshot has read a part"));
  }
  if (descriptor.kind == DescriptorKind::other) {
    disable_replay(FixedMessage("the program called {} on descriptor {} ({})", call.name,
                                call.get_descriptor(),
                                get_descriptor_path(call.get_descriptor()).get_text()));
  }
  return descriptor;
}

bool has_external_effect(const Call& call, const DescriptorStatus& descriptor) {
  return call.treatment == Treatment::output && descriptor.kind != DescriptorKind::device;
}

// Whether another program may take the file over after the call. A successor must then neither
// repeat the last output nor need the file.
bool finishes_output(const Call& call) {
  const bool is_replacement = call.number == SYS_dup2 || call.number == SYS_dup3;
  if (is_replacement || call.effect == Effect::close || call.number == SYS_fsync ||
      call.number == SYS_fdatasync) {
    const long descriptor = is_replacement ? call.arguments[1] : call.get_descriptor();
    return descriptor >= 0 && descriptor == last_write.get_interval_descriptor();
  }
  return call.treatment == Treatment::output && call.effect != Effect::write;
}

// Whether the write of `record` to a file of `file_size` bytes continues the run. Reports a
// divergence if a predecessor has written other bytes there.
bool continues_write_run(const Call& call, const CallRecord& record, int64_t file_size) {
  if (!write_run.is_next_write(record)) return false;
  if (!write_run.is_repeated()) return record.offset == file_size;
  if (has_other_bytes(record.descriptor, call.get_segments(), call.get_buffer_size(),
                      record.offset)) {
    report_divergence(FixedMessage("{} has other data than the failed process wrote to {}",
                                   call.name, get_descriptor_path(record.descriptor).get_text()));
  }
  return true;
}

// Returns whether the write continues a run.
bool add_write_precondition(const Call& call, CallRecord& record,
                            const DescriptorStatus& descriptor) {
  if (call.effect != Effect::write || descriptor.kind != DescriptorKind::file) return false;
  const int64_t file_size = descriptor.status.st_size;
  if (is_appending(call.get_descriptor())) {
    record.offset = file_size;
    return false;
  }
  record.offset = call.has_offset() ? call.arguments[3]
                                    : call_kernel(SYS_lseek, call.get_descriptor(), 0, SEEK_CUR);
  const bool is_continuation = continues_write_run(call, record, file_size);
  record.extends_file = is_continuation || record.offset == file_size;
  // The file would not show a successor whether another program has changed these bytes since.
  record.finishes_output = descriptor.status.st_nlink != 0;
  return is_continuation;
}

void track_write(const Call& call, CallRecord& record, const DescriptorStatus& descriptor) {
  if (descriptor.kind != DescriptorKind::file) return;
  DescriptorState& state = get_descriptor_state(call.get_descriptor());
  // Another process may have appended since the intent.
  if (!call.has_offset()) {
    record.offset = call_kernel(SYS_lseek, call.get_descriptor(), 0, SEEK_CUR) - record.result;
  }
  last_write.record_write(call.get_descriptor());
  if (state.is_host_local && descriptor.status.st_nlink != 0 && !host_local_output.is_set()) {
    const FixedMessage path = get_descriptor_path(call.get_descriptor());
    if (!is_scratch_path(path.get_text())) host_local_output.set_reason(path);
  }
}

Bytes encode_location(const FileLocation& location) {
  if (location.path.empty()) {
    disable_replay(FixedMessage("the program opened a file whose path is too long"));
  }
  return encode_value(location);
}

// For a successful call. Returns the attachment of its record, if any.
Bytes track_effect(const Call& call, CallRecord& record, const DescriptorStatus& descriptor) {
  const int result = static_cast<int>(record.result);
  if ((call.effect == Effect::open || call.effect == Effect::duplicate) &&
      !is_application_descriptor(result)) {
    track_high_descriptors(call, result);
    return {};
  }
  switch (call.effect) {
    case Effect::open: {
      track_descriptor(result);
      record_opened_file(call, record);
      if (call.number == SYS_openat) return encode_location(locate_file(result));
      break;
    }
    case Effect::duplicate:
      get_descriptor_state(result) = get_descriptor_state(call.get_descriptor());
      break;
    case Effect::seek:
      record.offset = call.number == SYS_lseek ? record.result : read_offset(call.get_descriptor());
      break;
    case Effect::write:
      track_write(call, record, descriptor);
      break;
    case Effect::resize:
      last_write.record_write(call.get_descriptor());
      break;
    case Effect::set_attribute:
      record.changes_directory = call.number == SYS_chdir || call.number == SYS_fchdir;
      if (record.changes_directory) return encode_location(locate_working_directory());
      break;
    default:
      break;
  }
  return {};
}

// For getdents64() in a restored process. An empty result would end the program's listing.
long read_visible_entries(const Call& call) {
  for (;;) {
    const std::optional<long> resumed_size = read_resumed_listing(call);
    const long size = resumed_size ? *resumed_size : call.execute_call();
    if (size <= 0) return size;
    if (const long visible_size = omit_hidden_entries(call, size)) return visible_size;
  }
}

// A restored program keeps its first process identifier, and the device numbers of its first host.
long execute_with_translation(Call call) {
  if (call.effect == Effect::open) check_descriptor_path(call.get_path(), call.get_open_flags());
  if (!log_state.is_restored) return execute_despite_file_readers(call);
  if (call.number == SYS_getdents64) return read_visible_entries(call);
  if (const std::optional<long> result = execute_in_hidden_directory(call)) return *result;
  PathBuffer buffer;
  if (*call.get_path() != '\0') {
    call.arguments[call.path_index] =
        reinterpret_cast<long>(translate_proc_path(call.get_path(), buffer));
  }
  const long result = execute_despite_file_readers(call);
  if (result != 0) return result;
  if (call.number == SYS_statx) {
    auto& status = *static_cast<struct statx*>(call.get_segments().front().iov_base);
    const auto [device, inode] =
        translate_identity({makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino});
    status.stx_ino = inode;
    status.stx_dev_major = major(device);
    status.stx_dev_minor = minor(device);
  } else if (call.number == SYS_stat || call.number == SYS_lstat || call.number == SYS_fstat ||
             call.number == SYS_newfstatat) {
    auto& status = *static_cast<struct stat*>(call.get_segments().front().iov_base);
    const auto [device, inode] = translate_identity(get_identity(status));
    status.st_dev = device;
    status.st_ino = inode;
    translate_library_identity(call);
  }
  return result;
}

long execute_with_sync(const Call& call) {
  const ExecutionScope scope(call);
  const int descriptor = call.get_descriptor();
  if (call.effect == Effect::lock) return execute_lock_call(call);
  if (is_lock_query(call)) return execute_lock_query(call);
  const bool is_sync = call.number == SYS_fsync || call.number == SYS_fdatasync;
  const bool is_replacement =
      (call.number == SYS_dup2 || call.number == SYS_dup3) && call.arguments[1] != descriptor;
  if (is_replacement && is_application_descriptor(call.arguments[1])) {
    sync_descriptor(static_cast<int>(call.arguments[1]));
  }
  if (!is_application_descriptor(descriptor) || (!is_sync && call.effect != Effect::close)) {
    return execute_with_translation(call);
  }
  // Replay does not touch a file that the log closes.
  if (!is_sync) sync_descriptor(descriptor);
  DescriptorState& state = get_descriptor_state(descriptor);
  const int sync_error = std::exchange(state.sync_error, 0);
  if (!is_sync) state = {};
  const long result = call.execute_call();
  return result == 0 ? -sync_error : result;
}

CallRecord begin_record(const Call& call, const DescriptorStatus& descriptor) {
  return {.number = static_cast<uint16_t>(call.number),
          .effect = call.effect,
          .descriptor = static_cast<int16_t>(std::max(call.get_descriptor(), -1)),
          .stream = static_cast<int8_t>(descriptor.stream),
          .checksum = call.compute_checksum()};
}

long finish_record(const Call& call, CallRecord& record, const DescriptorStatus& descriptor,
                   long result, Bytes attachment, bool is_repetition) {
  record.kind = CallRecordKind::call;
  record.result = result;
  record.data_size = call.get_result_size(result);
  if (call.number == SYS_connect && (result == 0 || result == -EINPROGRESS || result == -EINTR)) {
    disable_replay(FixedMessage("the program connected a socket"));
  }
  if (result >= 0 && attachment.empty()) attachment = track_effect(call, record, descriptor);
  if (record.has_lock_state) attachment = encode_value(read_file_locks(call.get_descriptor()));
  if (attachment.empty()) {
    append_call_record(call, record);
  } else {
    append_record_with_attachment(record, attachment);
  }
  write_run.add_record(record, is_repetition);
  if (result >= 0) log_scratch_times(call);
  count_stream_bytes(call, descriptor.stream, result);
  if (record.has_output_lock) {
    last_write.sync_file();
    release_output_lock();
  } else if (record.finishes_output) {
    replicate_synced_records();
  }
  return result;
}

}  // namespace

std::optional<struct stat> find_path_status(const Call& call) {
  struct stat status {};
  if (call_kernel(SYS_newfstatat, call.get_directory(), call.get_path(), &status,
                  AT_SYMLINK_NOFOLLOW) != 0 ||
      is_hidden_path(call)) {
    return std::nullopt;
  }
  return status;
}

void mark_wrapper_input() { has_wrapper_input = true; }

void mark_consumed_input() { has_consumed_input = true; }

void count_stream_bytes(const Call&, int stream, long result) {
  if (stream < 0 || result <= 0) return;
  log_state.stream_offsets[stream] += result;
}

long record_call(const Call& call) {
  check_outputs_restored();
  DescriptorStatus descriptor = inspect_descriptor(call);
  check_host_path(call);
  const uint64_t undo_number = begin_undoable_call(call);
  CallRecord record = begin_record(call, descriptor);
  if (call.treatment == Treatment::output && call.effect != Effect::write &&
      call.effect != Effect::resize && call.effect != Effect::open) {
    record.scratch_effect = static_cast<uint8_t>(find_scratch_effect(call));
  }
  record.has_lock_state = affects_file_locks(call);
  record.finishes_output = finishes_output(call);
  // A successor must not repeat a write that the next holder of the lock has replaced.
  if (record.has_lock_state && !last_write.is_synced()) replicate_synced_records();
  // The request for the lock takes the records.
  if (needs_output_lock(call, descriptor)) {
    last_write.sync_file();
    acquire_output_lock(call, descriptor);
    record.has_output_lock = true;
  }
  Bytes attachment;
  if (has_external_effect(call, descriptor) && !add_write_precondition(call, record, descriptor)) {
    record.did_path_exist =
        (has_path_precondition(call) || (call.get_open_flags() & O_CREAT) != 0) &&
        find_path_status(call).has_value();
    attachment = describe_path_call(call);
    record.kind = CallRecordKind::intent;
    append_record_with_attachment(record, attachment);
    replicate_synced_records();
  }
  const long result = execute_with_sync(call);
  finish_undoable_call(undo_number, call, result, /*is_synced=*/true);
  return finish_record(call, record, descriptor, result, attachment, /*is_repetition=*/false);
}

long record_intent_result(const Call& call, CallRecord intent, long result,
                          const Bytes& attachment) {
  check_outputs_restored();
  return finish_record(call, intent, inspect_descriptor(call), result, attachment,
                       /*is_repetition=*/true);
}

long execute_unrecorded_call(const Call& call) {
  if (log_state.is_detached) report_divergence(FixedMessage("another thread called {}", call.name));
  DescriptorStatus descriptor = inspect_descriptor(call);
  check_host_path(call);
  if (is_lock_query(call)) return execute_lock_query(call);
  if (call.effect == Effect::lock) {
    if (is_recorded_thread) return execute_lock_call(call);
    const long result = call.execute_call();
    if (result == 0) record_lock_call(call);
    return result;
  }
  if (!has_external_effect(call, descriptor) && descriptor.kind != DescriptorKind::stream) {
    return execute_with_translation(call);
  }
  const bool has_undo_record = is_recorded_thread || accepts_unlogged_outputs();
  const uint64_t undo_number = has_undo_record ? begin_undoable_call(call) : 0;
  // The successors of other ranks rely on the lock while this rank is unprotected.
  if (is_recorded_thread && log_state.has_started && needs_output_lock(call, descriptor) &&
      get_real_process_id() == log_state.process_id) {
    const RecordingScope scope;
    acquire_output_lock(call, descriptor);
    const long result = execute_with_translation(call);
    finish_undoable_call(undo_number, call, result, /*is_synced=*/false);
    release_output_lock();
    return result;
  }
  // Cancellation unwinds this function.
  ++unrecorded_effect_count;
  const std::unique_ptr<std::atomic<int>, void (*)(std::atomic<int>*)> guard(
      &unrecorded_effect_count, [](std::atomic<int>* count) { --*count; });
  const FixedMessage reason("a signal handler, or a thread other than the initial one, called {}",
                            call.name);
  const bool lacks_undo_record = !has_undo_record && descriptor.kind != DescriptorKind::stream;
  lacks_undo_record ? disable_replay(reason) : stop_log(reason);
  const long result = execute_with_translation(call);
  finish_undoable_call(undo_number, call, result, /*is_synced=*/false);
  // A snapshot may have begun during the call.
  if (lacks_undo_record) mark_undo_journal_incomplete(reason);
  count_stream_bytes(call, descriptor.stream, result);
  return result;
}

void announce_library_effect(bool has_effect) {
  const bool is_live_effect = has_effect && !is_replaying();
  if (is_recorded_thread && is_log_active()) {
    const RecordingScope scope;
    write_run.end_run();
    if (is_live_effect) append_record({.number = kEffectNumber, .kind = CallRecordKind::hint});
  }
  if (is_live_effect) replicate_synced_records();
}

bool is_unrecorded_effect_in_progress() { return unrecorded_effect_count != 0; }

void finish_interval_writes() {
  check_outputs_restored();
  last_write.finish_interval();
  finish_interval_paths();
}

std::optional<std::string> find_host_local_file() { return host_local_output.get_reason(); }

}  // namespace tidemark
