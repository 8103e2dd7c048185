#include "restart/dispatch/replayed_calls.h"

#include <fcntl.h>

#include <cstring>

#include "restart/descriptors/descriptor_offsets.h"
#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_locks.h"
#include "restart/descriptors/file_repair.h"
#include "restart/descriptors/reserved_descriptors.h"
#include "restart/descriptors/saved_descriptors.h"
#include "restart/dispatch/call_log.h"
#include "restart/dispatch/hashed_reads.h"
#include "restart/dispatch/live_calls.h"
#include "restart/files/host_paths.h"
#include "restart/files/kept_directories.h"
#include "restart/files/output_locks.h"
#include "restart/files/path_changes.h"
#include "restart/files/replayed_outputs.h"
#include "restart/files/scratch_directory.h"
#include "restart/log/attachment.h"
#include "restart/log/expected_record.h"
#include "restart/log/write_run.h"

namespace tidemark {
namespace {

void check_repetition(const Call& call, long result) {
  if (result >= 0) return;
  fail_replay(FixedMessage("{} on {} cannot be repeated: {}", call.name,
                           *call.get_path() != '\0'
                               ? call.get_path()
                               : get_descriptor_path(call.get_descriptor()).get_text(),
                           std::strerror(static_cast<int>(-result))));
}

// Like write(), it returns an error only if it has written nothing.
long repeat_write(const Call& call, const CallRecord& record, size_t size) {
  const std::span<const iovec> segments = call.get_segments();
  const int descriptor = call.get_descriptor();
  const bool is_file = record.stream < 0 && record.offset >= 0;
  const bool is_rebuilt = is_file && get_descriptor_state(descriptor).is_rebuilt;
  const bool is_intent = record.kind == CallRecordKind::intent;
  long error = 0;
  size_t written_size = 0;
  if (record.stream >= 0) {
    error = write_segments(get_stream_copy(record.stream), segments, size, -1, &written_size);
  } else if (is_rebuilt || (is_file && is_intent)) {
    // A write whose result is in the log was synced.
    const bool is_append = (call_kernel(SYS_fcntl, descriptor, F_GETFL) & O_APPEND) != 0;
    error = is_append && !is_rebuilt
                ? complete_append(descriptor, segments, size, record.offset, written_size)
                : write_segments(descriptor, segments, size, record.offset, &written_size);
  }
  // The program has already seen the result of a write that is no intent.
  if (error < 0 && (written_size == 0 || !is_intent)) return error;
  if (error == 0) written_size = size;
  if (is_file && !call.has_offset())
    call_kernel(SYS_lseek, descriptor, record.offset + written_size, SEEK_SET);
  return static_cast<long>(written_size);
}

void truncate_rebuilt_file(const Call& call, long size) {
  const int descriptor = find_rebuilt_descriptor(call);
  if (descriptor < 0) return;
  // `descriptor` may be read-only.
  check_repetition(
      call,
      call_kernel(SYS_truncate, FixedMessage("/proc/self/fd/{}", descriptor).get_text(), size));
}

// linkat() may publish the file. A file system that refuses an attribute leaves it unchanged.
void repeat_rebuilt_file_attribute(const Call& call) {
  if (call.treatment != Treatment::output) return;
  if (call.number == SYS_chmod || call.number == SYS_fchmodat) {
    call_kernel(SYS_fchmod, find_rebuilt_descriptor(call), call.arguments[call.path_index + 1]);
  } else if (*call.get_path() == '\0' && is_application_descriptor(call.get_descriptor()) &&
             get_descriptor_state(call.get_descriptor()).is_rebuilt) {
    call.execute_call();
  }
}

void repeat_open(const Call& call, const CallRecord& record) {
  const auto descriptor = static_cast<int>(record.result);
  take_reserved_descriptor(descriptor);
  if (call.number != SYS_openat) {
    const long created = call.execute_call();
    check_repetition(call, created);
    return move_descriptor(created, descriptor,
                           call_kernel(SYS_fcntl, created, F_GETFD) != 0 ? O_CLOEXEC : 0);
  }
  const auto location = decode_attachment<FileLocation>(record);
  const int flags = call.get_open_flags();
  if ((flags & O_TMPFILE) == O_TMPFILE) {
    return recreate_unlinked_file(location, flags, descriptor);
  }
  if (const int rebuilt_descriptor = find_rebuilt_descriptor(call); rebuilt_descriptor >= 0) {
    const long opened = open_new_description(rebuilt_descriptor, flags & ~O_DIRECT);
    check_repetition(call, opened);
    move_descriptor(opened, descriptor, flags);
    get_descriptor_state(descriptor) = get_descriptor_state(rebuilt_descriptor);
    if ((flags & O_TRUNC) != 0) truncate_rebuilt_file(call, 0);
    return;
  }
  if (is_scratch_path(location.path) && !location.directory.is_removed) {
    // The program's path may pass through other directories, which may have changed since.
    const long opened = call_kernel(SYS_open, relocate_scratch_path(location.path).c_str(), flags,
                                    call.arguments[3]);
    check_repetition(call, opened);
    move_descriptor(opened, descriptor, flags);
    adopt_scratch_file(location, descriptor);
  } else {
    reopen_file(location, call.get_path(), flags, record.is_needed, descriptor);
  }
  record_opened_file(call, record);
}

void repeat_attribute_change(const Call& call, const CallRecord& record) {
  if (record.changes_directory) {
    return enter_working_directory(decode_attachment<FileLocation>(record), record.is_needed);
  }
  const long result = call.execute_call();
  const DescriptorStatus descriptor = get_descriptor_status(call.get_descriptor());
  // A placeholder is a device, and a rebuilt file may be on another file system.
  if (descriptor.kind != DescriptorKind::device &&
      !get_descriptor_state(call.get_descriptor()).is_rebuilt) {
    check_repetition(call, result);
  }
}

void repeat_duplicate(const Call& call, const CallRecord& record) {
  const auto target = static_cast<int>(record.result);
  const bool closes_on_exec =
      (call.number == SYS_fcntl && static_cast<int>(call.arguments[1]) == F_DUPFD_CLOEXEC) ||
      (call.number == SYS_dup3 && (call.arguments[2] & O_CLOEXEC) != 0);
  if (target == call.get_descriptor()) return;
  if (call.number == SYS_dup2 || call.number == SYS_dup3) {
    clear_descriptor_reservation(target);
  } else {
    take_reserved_descriptor(target);
  }
  check_repetition(
      call, call_kernel(SYS_dup3, call.get_descriptor(), target, closes_on_exec ? O_CLOEXEC : 0));
  get_descriptor_state(target) = get_descriptor_state(call.get_descriptor());
}

// Reproduces what a successful call did to descriptors, and to the files that stay open.
void repeat_effect(const Call& call, const CallRecord& record) {
  const int descriptor = call.get_descriptor();
  if ((call.effect == Effect::write || call.effect == Effect::resize) &&
      get_descriptor_state(descriptor).is_host_copy) {
    fail_replay(FixedMessage("the open file {} is on a local file system of the failed host",
                             get_descriptor_path(descriptor).get_text()));
  }
  if (record.get_scratch_effect() == ScratchEffect::removal) copy_renamed_scratch_file(call);
  if (record.get_scratch_effect() != ScratchEffect::none) {
    check_repetition(call, repeat_scratch_effect(call, record.get_scratch_effect()));
  }
  switch (call.effect) {
    case Effect::open:
      return repeat_open(call, record);
    case Effect::duplicate:
      return repeat_duplicate(call, record);
    case Effect::write:
      return check_repetition(call, repeat_write(call, record, record.result));
    case Effect::close:
      get_descriptor_state(descriptor) = {};
      return close_replayed_descriptor(descriptor);
    case Effect::read:
      call_kernel(SYS_lseek, descriptor, record.result, SEEK_CUR);
      return;
    case Effect::seek:
      return restore_offset(descriptor, record.offset);
    case Effect::resize:
      if (get_descriptor_state(descriptor).is_rebuilt) check_repetition(call, call.execute_call());
      return;
    case Effect::set_attribute:
      return repeat_attribute_change(call, record);
    case Effect::create_path:
    case Effect::remove_path:
      repeat_path_call(record);
      return;
    default:
      if (call.number == SYS_truncate) truncate_rebuilt_file(call, call.arguments[1]);
      repeat_rebuilt_file_attribute(call);
  }
}

// The file ended at `intent.offset`, so only the write of `intent` may have changed it there.
void check_extension_unchanged(const Call& call, const CallRecord& intent) {
  const int descriptor = call.get_descriptor();
  if (get_descriptor_state(descriptor).is_rebuilt ||
      (get_descriptor_status(descriptor).status.st_size >= intent.offset &&
       !has_other_bytes(descriptor, call.get_segments(), call.get_buffer_size(), intent.offset))) {
    return;
  }
  fail_replay(FixedMessage("another program has changed {} at offset {}, where its last write was",
                           get_descriptor_path(descriptor).get_text(), intent.offset));
}

// The mode of a new file does not restrict the call that creates it.
long reopen_created_file(const Call& call) {
  const int flags = call.get_open_flags();
  const long handle = call_kernel(SYS_openat, call.get_directory(), call.get_path(), O_PATH);
  if (handle < 0) return -EACCES;
  const long opened = open_new_description(handle, flags);
  if (opened < 0) return call_kernel(SYS_close, handle), opened;
  move_descriptor(opened, static_cast<int>(handle), flags);
  return handle;
}

// The failed process may or may not have executed the call.
long execute_intent(Call call, const CallRecord& intent) {
  if (call.effect == Effect::write && (intent.stream >= 0 || intent.offset >= 0)) {
    if (intent.extends_file) check_extension_unchanged(call, intent);
    return repeat_write(call, intent, call.get_buffer_size());
  }
  // A new file needs no truncation, and another process may have written to it since.
  if (call.number == SYS_openat && has_path_precondition(call) && !intent.did_path_exist) {
    call.arguments[2] &= ~(O_EXCL | O_TRUNC);
  }
  const bool changes_path =
      call.effect == Effect::create_path || call.effect == Effect::remove_path;
  const bool was_possible = intent.did_path_exist == (call.effect == Effect::remove_path);
  if (changes_path && was_possible && find_path_status(call).has_value() != intent.did_path_exist) {
    return 0;
  }
  if (call.effect == Effect::remove_path && was_possible && is_source_superseded(call, intent)) {
    return 0;
  }
  if (const std::optional<long> result = execute_in_hidden_directory(call)) return *result;
  const long result = call.execute_call();
  const bool is_creation = (call.get_open_flags() & O_CREAT) != 0 && !intent.did_path_exist;
  return result == -EACCES && is_creation ? reopen_created_file(call) : result;
}

long repeat_intent(const Call& call, const CallRecord& intent) {
  check_host_path(call);
  // The rebuilt source does not show whether the failed process has renamed it.
  if (intent.get_scratch_effect() == ScratchEffect::removal) {
    log_state.options.report_unverified_result(
        FixedMessage("it failed inside {} of {}, and repeats that call", call.name, call.get_path())
            .get_text());
  }
  const long result = execute_intent(call, intent);
  const Bytes attachment = result >= 0 ? repeat_path_call(intent) : Bytes();
  log_state.reader.consume_record();
  return record_intent_result(call, intent, result, attachment);
}

}  // namespace

long replay_call(const Call& call) {
  // A strict detached replay skips no other hint.
  while (!log_state.reader.is_at_end() &&
         log_state.reader.peek_record()->number == kFileContentsNumber) {
    log_state.reader.consume_record();
  }
  const CallRecord& record =
      expect_record(CallRecordKind::call, call.number, call.compute_checksum(), call.name);
  mark_descriptor_used(call.get_descriptor());
  if (record.kind == CallRecordKind::intent) {
    if (log_state.is_detached) fail_replay(FixedMessage("the log has no result of {}", call.name));
    check_descriptor_restored(call.get_descriptor());
    const long result = repeat_intent(call, record);
    restore_deferred_file_locks();
    return result;
  }
  const std::byte* data = record.get_data();
  for_each_segment(call.get_segments(), record.data_size, [&](std::byte* part, size_t size) {
    std::memcpy(part, data, size);
    data += size;
  });
  if (is_hashed_read(call, record)) {
    repeat_hashed_read(call, record);
  } else if (!log_state.is_detached) {
    // close() frees its descriptor also when it reports an error.
    const bool is_close =
        call.effect == Effect::close && is_application_descriptor(call.get_descriptor());
    if (record.result >= 0 || is_close) repeat_effect(call, record);
    if (record.has_lock_state && record.is_needed) {
      restore_file_locks(decode_attachment<std::vector<FileLock>>(record));
    }
  }
  write_run.add_record(record, /*is_repetition=*/true);
  count_stream_bytes(call, record.stream, record.result);
  log_state.reader.consume_record();
  log_state.is_call_replayed = true;
  if (!log_state.is_detached && record.result >= 0) repeat_output_change(call, record);
  repeat_scratch_times();
  return record.result;
}

}  // namespace tidemark
