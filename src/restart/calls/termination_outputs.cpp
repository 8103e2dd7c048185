#include "restart/calls/termination_outputs.h"

#include <fcntl.h>

#include <set>

#include "restart/calls/attachment.h"
#include "restart/calls/deferred_signals.h"
#include "restart/calls/descriptor_table.h"
#include "restart/calls/file_repair.h"
#include "restart/calls/live_calls.h"
#include "restart/calls/output_locks.h"
#include "restart/calls/reserved_descriptors.h"
#include "restart/calls/saved_descriptors.h"
#include "restart/calls/skipped_lines.h"
#include "restart/calls/write_run.h"
#include "restart/image/kernel_state.h"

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

struct Extension {
  Call write;
  int64_t offset;
  // The log has none for an intent.
  std::optional<int64_t> modification_time;
};

// Another rank may have written the same bytes, which only the modification time shows.
// `truncated_inodes` has the files whose time this replay has changed.
void undo_extension(const Extension& extension, std::set<ino_t>& truncated_inodes) {
  const auto& [write, offset, modification_time] = extension;
  const int descriptor = write.get_descriptor();
  const size_t size = write.get_buffer_size();
  DescriptorStatus status = get_descriptor_status(descriptor);
  // It excludes the appends of other ranks, and updates the size.
  acquire_output_lock(write, status);
  const bool has_other_writer = truncated_inodes.insert(status.status.st_ino).second &&
                                modification_time && !get_descriptor_state(descriptor).is_rebuilt &&
                                !is_appending(descriptor) &&
                                std::cmp_equal(status.status.st_size - offset, size) &&
                                *modification_time != get_modification_time(status);
  if (status.kind != DescriptorKind::file || has_other_writer ||
      (status.status.st_size > offset &&
       (std::cmp_greater(status.status.st_size - offset, size) ||
        get_descriptor_state(descriptor).is_host_copy ||
        !has_equal_bytes(descriptor, write.get_segments(), status.status.st_size - offset,
                         offset) ||
        call_kernel(SYS_ftruncate, descriptor, offset) != 0))) {
    fail_replay(
        FixedMessage("the program's write after SIGTERM at offset {} of {} cannot be undone",
                     offset, get_descriptor_path(descriptor).get_text()));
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
      end_write_run();
      // The log lacks the hints that the program has requested meanwhile.
      if (reader_.is_in_tail()) note_unreproducible_event(FixedMessage("a replay omitted SIGTERM"));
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
    modification_time_.reset();
    for (; reader_.peek_record()->kind == CallRecordKind::hint; reader_.consume_record()) {
      const CallRecord* const hint = reader_.peek_record();
      if (hint->number == kTerminationOutputNumber) output = hint;
      if (hint->number == kModificationTimeNumber) modification_time_ = hint->result;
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
    if (record.effect != Effect::none && !is_opened) note_change(record);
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
    note_change(record);
    extensions_.push_back({build_write(*output, size), record.offset, modification_time_});
    return record.extends_file || record.has_output_lock;
  }

  void note_change(const CallRecord& record) {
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
    std::set<ino_t> truncated_inodes;
    for (; !extensions_.empty(); extensions_.pop_back()) {
      undo_extension(extensions_.back(), truncated_inodes);
    }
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
  std::optional<int64_t> modification_time_;
  std::vector<Extension> extensions_;
};

}  // namespace

void set_terminating(bool is_terminating) { log_state.is_terminating = is_terminating; }

bool is_in_termination_output() { return is_in_output; }

long record_call_with_termination_output(const Call& call) {
  if (!log_state.is_terminating) return record_call(call);
  // The log must have each output that may depend on the signal.
  end_write_run();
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

void log_modification_time(int descriptor) {
  append_record({.number = kModificationTimeNumber,
                 .kind = CallRecordKind::hint,
                 .result = get_modification_time(get_descriptor_status(descriptor))});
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
