#include "restart/dispatch/termination_outputs.h"

#include <fcntl.h>

#include <ratio>
#include <set>
#include <utility>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_repair.h"
#include "restart/descriptors/last_write.h"
#include "restart/descriptors/reserved_descriptors.h"
#include "restart/descriptors/saved_descriptors.h"
#include "restart/dispatch/call_log.h"
#include "restart/dispatch/live_calls.h"
#include "restart/files/output_locks.h"
#include "restart/files/skipped_lines.h"
#include "restart/image/kernel_state.h"
#include "restart/log/attachment.h"
#include "restart/log/write_run.h"
#include "restart/signals/deferred_signals.h"
#include "restart/signals/termination_deferral.h"

namespace tidemark {
namespace {

constexpr size_t kMaxOutputSizeBytes = size_t{1} << 20;

constinit thread_local bool is_in_output [[gnu::tls_model("initial-exec")]] = false;

// The signal or its sender may have caused these errors.
bool is_record_of_call(const CallRecord& record, const Call* call) {
  return call != nullptr && record.number == call->number && record.result != -EINTR &&
         record.result != -EPIPE && record.checksum == call->compute_checksum();
}

bool is_next_record_optional() {
  const CallRecord* const record = log_state.reader.peek_record_after_hints();
  return record != nullptr && record->follows_termination;
}

[[noreturn]] void report_lasting_effect(const CallRecord& record) {
  const CallDescription* const description = find_call_description(record.number);
  fail_replay(FixedMessage("the program called {} after SIGTERM, and a restart cannot undo that",
                           description != nullptr ? description->name : "a function"));
}

Call build_write(const CallRecord& output, size_t size) {
  return Call(
      *find_call_description(SYS_write),
      {output.descriptor, reinterpret_cast<long>(output.get_data()), static_cast<long>(size)});
}

void print_skipped_write(const CallRecord& output, size_t size) {
  const Call write = build_write(output, size);
  const int8_t stream = output.stream;
  if (write_segments(get_stream_copy(stream), write.get_segments(), size, -1) < 0) {
    fail_replay(FixedMessage("a write to stream {} cannot be repeated", stream));
  }
  count_stream_bytes(write, stream, static_cast<long>(size));
  add_skipped_lines(stream, write, output.result);
}

int64_t get_modification_time(const DescriptorStatus& status) {
  return to_duration(status.status.st_mtim).count();
}

bool set_modification_time(int descriptor, int64_t time_ns) {
  const timespec times[] = {{0, UTIME_OMIT}, {time_ns / std::nano::den, time_ns % std::nano::den}};
  return call_kernel(SYS_utimensat, descriptor, nullptr, times, 0) == 0;
}

// It succeeds only if the file has no other open file description. Until release_lease(), each
// open() of the file then waits.
bool try_acquire_lease(int descriptor) {
  // A lease does not exclude other hosts.
  if (!get_descriptor_state(descriptor).is_host_local && log_state.options.has_other_hosts) {
    return false;
  }
  // Such an open() sends this signal, which unlike SIGIO is ignored by default.
  return call_kernel(SYS_fcntl, descriptor, F_SETSIG, SIGURG) == 0 &&
         call_kernel(SYS_fcntl, descriptor, F_SETLEASE, F_WRLCK) == 0;
}

// Returns false if the lease has expired.
bool release_lease(int descriptor) {
  return call_kernel(SYS_fcntl, descriptor, F_SETLEASE, F_UNLCK) == 0;
}

struct Extension {
  Call write;
  int64_t offset;
  // The hint with kModificationTimeNumber, or null.
  const CallRecord* times;
};

// The contents do not show whether another rank has written the same bytes. Only the two leases,
// and an unchanged modification time between them, exclude that.
bool try_truncate_extension(const Extension& extension, int64_t file_size) {
  const auto& [write, offset, times] = extension;
  const int descriptor = write.get_descriptor();
  const size_t size = write.get_buffer_size();
  if (times == nullptr || std::cmp_not_equal(file_size - offset, size) ||
      get_descriptor_state(descriptor).is_host_copy ||
      !has_equal_bytes(descriptor, write.get_segments(), size, offset) ||
      !try_acquire_lease(descriptor)) {
    return false;
  }
  const bool is_truncated =
      get_modification_time(get_descriptor_status(descriptor)) == times->result &&
      call_kernel(SYS_ftruncate, descriptor, offset) == 0 &&
      set_modification_time(descriptor, times->offset);
  return release_lease(descriptor) && is_truncated;
}

void undo_extension(const Extension& extension) {
  const int descriptor = extension.write.get_descriptor();
  DescriptorStatus status = get_descriptor_status(descriptor);
  // It excludes the appends of other ranks, and updates the size.
  acquire_output_lock(extension.write, status);
  if (status.kind != DescriptorKind::file ||
      (status.status.st_size > extension.offset &&
       !try_truncate_extension(extension, status.status.st_size))) {
    fail_replay(
        FixedMessage("the program's write after SIGTERM at offset {} of {} cannot be undone, "
                     "because another process may have written there",
                     extension.offset, get_descriptor_path(descriptor).get_text()));
  }
  release_output_lock();
}

// Skips optional records of one process.
class RecordSkipper {
 public:
  // Returns whether it has stopped at the record of `next_call`, or at one after `last_record`.
  bool skip_records(const Call* next_call, const CallRecord* last_record = nullptr) {
    while (is_next_record_optional()) {
      const CallRecord& record = *reader_.peek_record_after_hints();
      if (first_change_ == nullptr && opened_descriptors_.empty() &&
          (is_record_of_call(record, next_call) ||
           (last_record != nullptr && &record > last_record))) {
        return true;
      }
      write_run.end_run();
      // The log lacks the hints that the program has requested meanwhile.
      if (reader_.is_in_tail()) require_commit_checkpoint(FixedMessage("a replay omitted SIGTERM"));
      const CallRecord* const output = consume_hints();
      if (record.number == kTerminationOutputNumber) {
        // This record has replaced the intent of `output`.
        if (output != nullptr && output->stream >= 0) {
          print_skipped_write(*output, output->data_size);
        }
        reader_.consume_record();
        release_descriptors();
        return false;
      }
      if (record.result >= 0 && !try_skip_call(record, output)) report_lasting_effect(record);
      reader_.consume_record();
    }
    release_descriptors();
    if (reader_.is_at_end()) {
      finish_log();
    } else if (first_change_ != nullptr) {
      report_lasting_effect(*first_change_);
    }
    return false;
  }

 private:
  // Returns the hint with the bytes of the next record, or null.
  const CallRecord* consume_hints() {
    const CallRecord* output = nullptr;
    modification_times_ = nullptr;
    for (; reader_.peek_record()->kind == CallRecordKind::hint; reader_.consume_record()) {
      const CallRecord* const hint = reader_.peek_record();
      if (hint->number == kTerminationOutputNumber) output = hint;
      if (hint->number == kModificationTimeNumber) modification_times_ = hint;
    }
    return output;
  }

  bool try_skip_call(const CallRecord& record, const CallRecord* output) {
    if (record.effect == Effect::write) return try_skip_write(record, output);
    const CallDescription* const description = find_call_description(record.number);
    if (description == nullptr || description->treatment != Treatment::input ||
        record.kind == CallRecordKind::intent || record.has_output_lock || record.has_lock_state ||
        record.changes_directory || record.stream >= 0 || record.number == SYS_dup2 ||
        record.number == SYS_dup3) {
      return false;
    }
    const bool is_opened = opened_descriptors_.contains(record.descriptor);
    if (record.effect == Effect::open) return try_skip_open(record);
    if (record.effect != Effect::none && !is_opened) record_change(record);
    if (record.effect == Effect::duplicate) add_descriptor(record);
    if (record.effect != Effect::close) return true;
    if (!is_opened) closed_descriptors_.insert(record.descriptor);
    opened_descriptors_.erase(record.descriptor);
    if (!closed_descriptors_.contains(record.descriptor)) {
      close_replayed_descriptor(record.descriptor);
    }
    return true;
  }

  bool try_skip_open(const CallRecord& record) {
    add_descriptor(record);
    if (record.number != SYS_openat) return true;
    // The call may have created or truncated a file, which any rank could read later.
    const auto location = decode_attachment<FileLocation>(record);
    return location.inode == 0 || !location.is_open_for_writing;
  }

  bool try_skip_write(const CallRecord& record, const CallRecord* output) {
    if (record.stream < 0 && record.offset < 0) return true;
    if (record.stream < 0 && opened_descriptors_.contains(record.descriptor)) return false;
    if (output == nullptr) return false;
    const size_t size = record.kind == CallRecordKind::intent ? output->data_size : record.result;
    if (record.stream >= 0) return print_skipped_write(*output, size), true;
    record_change(record);
    extensions_.push_back({build_write(*output, size), record.offset, modification_times_});
    return record.extends_file || record.has_output_lock;
  }

  void record_change(const CallRecord& record) {
    if (first_change_ == nullptr) first_change_ = &record;
  }

  void add_descriptor(const CallRecord& record) {
    const auto descriptor = static_cast<int>(record.result);
    if (!closed_descriptors_.contains(descriptor)) take_reserved_descriptor(descriptor);
    opened_descriptors_.insert(descriptor);
  }

  void release_descriptors() {
    for (const int descriptor : opened_descriptors_) {
      if (!closed_descriptors_.contains(descriptor)) call_kernel(SYS_close, descriptor);
    }
  }

  // A later replay must not undo the extensions again.
  void finish_log() {
    for (; !extensions_.empty(); extensions_.pop_back()) undo_extension(extensions_.back());
    append_record(
        {.number = kTerminationOutputNumber, .finishes_output = true, .follows_termination = true});
    replicate_synced_records();
  }

  CallRecordReader& reader_ = log_state.reader;
  // Those of skipped calls.
  std::set<int> opened_descriptors_;
  // Those of the program, which stay open.
  std::set<int> closed_descriptors_;
  // The first skipped call that has changed a descriptor of the program. No later result is valid.
  const CallRecord* first_change_ = nullptr;
  // From the hints of the next record.
  const CallRecord* modification_times_ = nullptr;
  std::vector<Extension> extensions_;
};

}  // namespace

void set_terminating(bool is_terminating) { log_state.is_terminating = is_terminating; }

bool is_in_termination_output() { return is_in_output; }

long record_call_with_termination_output(const Call& call) {
  if (!log_state.is_terminating) return record_call(call);
  // The log must have each output that may depend on the signal.
  write_run.end_run();
  // Ranks that write at offsets may share the file, so a truncation could remove another's bytes.
  if (call.effect != Effect::write || call.has_offset() ||
      call.get_buffer_size() > kMaxOutputSizeBytes) {
    return record_call(call);
  }
  const int stream = get_descriptor_status(call.get_descriptor()).stream;
  append_record({.number = kTerminationOutputNumber,
                 .kind = CallRecordKind::hint,
                 .descriptor = static_cast<int16_t>(call.get_descriptor()),
                 .stream = static_cast<int8_t>(stream),
                 .data_size = call.get_buffer_size(),
                 .result = get_buffer_address(call)},
                call.get_segments());
  is_in_output = stream > STDIN_FILENO;
  const long result = record_call(call);
  is_in_output = false;
  return result;
}

long execute_termination_extension(const Call& call, int64_t offset) {
  const ExecutionScope scope(call);
  const int descriptor = call.get_descriptor();
  if (!try_acquire_lease(descriptor)) return call.execute_call();
  const DescriptorStatus old_status = get_descriptor_status(descriptor);
  const long result = call.execute_call();
  // A later write within the same tick of the clock must change the time too.
  const bool has_unique_time = set_modification_time(
      descriptor, get_modification_time(get_descriptor_status(descriptor)) - 1);
  const DescriptorStatus new_status = get_descriptor_status(descriptor);
  if (release_lease(descriptor) && has_unique_time && old_status.status.st_size == offset) {
    append_record({.number = kModificationTimeNumber,
                   .kind = CallRecordKind::hint,
                   .result = get_modification_time(new_status),
                   .offset = get_modification_time(old_status)});
  }
  return result;
}

bool skip_termination_records(const Call* next_call) {
  while (!log_state.is_detached && is_next_record_optional()) {
    const RecordingScope scope;
    if (RecordSkipper().skip_records(next_call)) return true;
  }
  return false;
}

void skip_termination_handlers() {
  CallRecordReader& reader = log_state.reader;
  while (!log_state.is_detached && !reader.is_at_end() &&
         reader.peek_record()->number == kTerminationHandlerNumber) {
    const std::vector<const CallRecord*> markers = reader.list_hints(kTerminationHandlerNumber);
    const auto next_marker = std::ranges::upper_bound(markers, reader.peek_record());
    reader.consume_record();
    // The program may repeat the calls of a handler that has not returned, such as a flush.
    if (next_marker == markers.end() || (*next_marker)->result == 0) continue;
    RecordSkipper().skip_records(nullptr, *next_marker);
    while (!reader.is_at_end() && reader.peek_record() <= *next_marker &&
           reader.peek_record()->kind == CallRecordKind::hint) {
      reader.consume_record();
    }
  }
}

void repeat_termination_outputs_before_commit() {
  if (!is_recorded_thread || !is_log_active()) return;
  skip_termination_records(nullptr);
  release_signals_after_replay();
}

}  // namespace tidemark
