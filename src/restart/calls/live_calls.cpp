#include "restart/calls/live_calls.h"

#include <fcntl.h>

#include <memory>

#include "restart/calls/descriptor_table.h"
#include "restart/calls/write_run.h"

namespace tidemark {
namespace {

// Replay repeats a committed write only where the file lacks its bytes, because other ranks may
// use the file meanwhile. That suffices for a file that only grows by this rank's writes. After any
// other change, the commit syncs the files.
constinit bool must_sync_at_commit = false;
constinit bool has_stale_path = false;
constinit std::atomic<int> unrecorded_effect_count = 0;
constinit FirstReason host_local_output;

// For a call that reads or writes through a descriptor.
bool transfers_data(const Call& call) {
  return call.effect == Effect::read || call.effect == Effect::write;
}

DescriptorStatus inspect_descriptor(const Call& call) {
  mark_descriptor_used(call.get_descriptor());
  if (!transfers_data(call)) return {};
  const DescriptorStatus descriptor = get_descriptor_status(call.get_descriptor());
  if (descriptor.kind == DescriptorKind::other) {
    note_unreplayable_operation(
        FixedMessage("the program called {} on descriptor {} ({})", call.name,
                     call.get_descriptor(), get_descriptor_path(call.get_descriptor()).get_text()));
  }
  return descriptor;
}

bool has_external_effect(const Call& call, const DescriptorStatus& descriptor) {
  return call.treatment == Treatment::output && descriptor.kind != DescriptorKind::device;
}

bool is_appending(int descriptor) {
  return (call_kernel(SYS_fcntl, descriptor, F_GETFL) & O_APPEND) != 0;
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
  return is_continuation;
}

bool is_rename(const Call& call) {
  return call.number == SYS_rename || call.number == SYS_renameat || call.number == SYS_renameat2;
}

// A restore cannot open a file by a path that was removed. Returns a descriptor of the file if the
// log has all of its contents, and otherwise -1.
int note_removed_path(const Call& call, const struct stat& status) {
  int fresh_descriptor = -1;
  for (int descriptor = 0; descriptor < kFirstLibraryDescriptor; ++descriptor) {
    DescriptorState& state = get_descriptor_state(descriptor);
    // Another thread may have closed the descriptor.
    if (state.identity != get_identity(status) ||
        state.identity != get_identity(get_descriptor_status(descriptor).status)) {
      continue;
    }
    if (state.is_fresh && !is_rename(call) && status.st_nlink == 1 && fresh_descriptor < 0) {
      fresh_descriptor = descriptor;
    } else {
      has_stale_path = state.is_path_stale = true;
    }
  }
  return fresh_descriptor;
}

void add_path_precondition(const Call& call, CallRecord& record) {
  const bool is_exclusive_open =
      call.effect == Effect::open && (call.get_open_flags() & O_EXCL) != 0;
  if (!is_exclusive_open && call.effect != Effect::create_path &&
      call.effect != Effect::remove_path) {
    return;
  }
  const std::optional<struct stat> status = find_path_status(call);
  record.did_path_exist = status.has_value();
  if (call.effect != Effect::remove_path) return;
  record.descriptor = static_cast<int16_t>(status ? note_removed_path(call, *status) : -1);
}

void track_write(const Call& call, CallRecord& record, const DescriptorStatus& descriptor) {
  if (descriptor.kind != DescriptorKind::file) return;
  DescriptorState& state = get_descriptor_state(call.get_descriptor());
  // Another process may have appended since the intent.
  if (!call.has_offset()) {
    record.offset = call_kernel(SYS_lseek, call.get_descriptor(), 0, SEEK_CUR) - record.result;
  }
  must_sync_at_commit |=
      record.offset != state.write_end || record.offset != descriptor.status.st_size;
  state.write_end = record.offset + record.result;
  state.is_dirty = true;
  if (state.is_host_local && descriptor.status.st_nlink != 0 && !host_local_output.is_set()) {
    host_local_output.set_reason(get_descriptor_path(call.get_descriptor()));
  }
}

// For a successful call.
void track_effect(const Call& call, CallRecord& record, const DescriptorStatus& descriptor) {
  const int result = static_cast<int>(record.result);
  if ((call.effect == Effect::open || call.effect == Effect::duplicate) &&
      !is_application_descriptor(result)) {
    return note_unreplayable_operation(
        FixedMessage("the program has a descriptor above {}", kFirstLibraryDescriptor - 1));
  }
  switch (call.effect) {
    case Effect::open: {
      const DescriptorState& state = track_descriptor(result);
      record.offset = static_cast<int64_t>(state.identity.inode);
      record.is_host_local = state.is_host_local;
      record.is_unlinked = (call.get_open_flags() & O_TMPFILE) == O_TMPFILE;
      // Earlier writes to the same file must not be repeated after its truncation.
      must_sync_at_commit |= (call.get_open_flags() & O_TRUNC) != 0;
      break;
    }
    case Effect::duplicate:
      get_descriptor_state(result) = get_descriptor_state(call.get_descriptor());
      break;
    case Effect::seek:
      record.offset = call.number == SYS_lseek
                          ? record.result
                          : call_kernel(SYS_lseek, call.get_descriptor(), 0, SEEK_CUR);
      break;
    case Effect::write:
      track_write(call, record, descriptor);
      break;
    case Effect::resize:
      must_sync_at_commit = get_descriptor_state(call.get_descriptor()).is_dirty = true;
      break;
    default:
      must_sync_at_commit |= call.number == SYS_truncate;
  }
}

long execute_with_sync(const Call& call) {
  const int descriptor = call.get_descriptor();
  const bool is_sync = call.number == SYS_fsync || call.number == SYS_fdatasync;
  const bool is_replacement =
      (call.number == SYS_dup2 || call.number == SYS_dup3) && call.arguments[1] != descriptor;
  if (is_replacement && is_application_descriptor(call.arguments[1])) {
    sync_descriptor(static_cast<int>(call.arguments[1]));
  }
  if (!is_application_descriptor(descriptor) || (!is_sync && call.effect != Effect::close)) {
    return call.execute_call();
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
                   long result, bool is_repetition) {
  record.kind = CallRecordKind::call;
  record.result = result;
  record.data_size = call.get_result_size(result);
  if (call.number == SYS_connect && (result == 0 || result == -EINPROGRESS || result == -EINTR)) {
    note_unreplayable_operation(FixedMessage("the program connected a socket"));
  }
  if (result >= 0) track_effect(call, record, descriptor);
  append_record(record, call.get_segments());
  update_write_run(record, is_repetition);
  count_stream_bytes(descriptor.stream, result);
  return result;
}

}  // namespace

std::optional<struct stat> find_path_status(const Call& call) {
  struct stat status {};
  if (call_kernel(SYS_newfstatat, call.get_directory(), call.get_path(), &status,
                  AT_SYMLINK_NOFOLLOW) != 0) {
    return std::nullopt;
  }
  return status;
}

void count_stream_bytes(int stream, long result) {
  if (stream >= 0 && result > 0) log_state.stream_offsets[stream] += result;
}

long record_call(const Call& call) {
  const DescriptorStatus descriptor = inspect_descriptor(call);
  CallRecord record = begin_record(call, descriptor);
  if (has_external_effect(call, descriptor) && !add_write_precondition(call, record, descriptor)) {
    add_path_precondition(call, record);
    record.kind = CallRecordKind::intent;
    append_record(record);
    if (is_log_active()) replicate_records();
  }
  return finish_record(call, record, descriptor, execute_with_sync(call), /*is_repetition=*/false);
}

long record_intent_result(const Call& call, CallRecord intent, long result) {
  must_sync_at_commit = true;
  return finish_record(call, intent, inspect_descriptor(call), result, /*is_repetition=*/true);
}

long execute_unrecorded_call(const Call& call) {
  if (log_state.is_detached) report_divergence(FixedMessage("another thread called {}", call.name));
  const DescriptorStatus descriptor = inspect_descriptor(call);
  if (!has_external_effect(call, descriptor) && descriptor.kind != DescriptorKind::stream) {
    return call.execute_call();
  }
  // Cancellation unwinds this function.
  ++unrecorded_effect_count;
  const std::unique_ptr<std::atomic<int>, void (*)(std::atomic<int>*)> guard(
      &unrecorded_effect_count, [](std::atomic<int>* count) { --*count; });
  note_unreplayable_operation(FixedMessage(
      "a signal handler, or a thread other than the initial one, called {}", call.name));
  const long result = call.execute_call();
  count_stream_bytes(descriptor.stream, result);
  return result;
}

bool is_unrecorded_effect_in_progress() { return unrecorded_effect_count != 0; }

bool finish_interval_writes() {
  const bool is_durable = std::exchange(must_sync_at_commit, false);
  if (!is_durable && !std::exchange(has_stale_path, false)) return false;
  for (int descriptor = 0; descriptor < kFirstLibraryDescriptor; ++descriptor) {
    if (is_durable) sync_descriptor(descriptor);
    if (std::exchange(get_descriptor_state(descriptor).is_path_stale, false)) {
      log_state.unreplayable_reason.set_reason(
          FixedMessage("the program renamed or removed the open file {}",
                       get_descriptor_path(descriptor).get_text()));
    }
  }
  return is_durable;
}

void request_sync_at_commit() { must_sync_at_commit = true; }

std::optional<std::string> find_host_local_file() { return host_local_output.get_reason(); }

}  // namespace tidemark
