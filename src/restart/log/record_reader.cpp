#include "restart/log/record_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <numeric>
#include <stdexcept>

#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

constexpr int kMaxSkippedHintCount = 64;

bool is_subprocess_marker(const CallRecord& record) {
  return record.kind == CallRecordKind::hint && record.number == kSubprocessNumber;
}

bool is_effect_marker(const CallRecord& record) {
  return (record.kind == CallRecordKind::hint && record.number == kEffectNumber) ||
         is_subprocess_marker(record);
}

bool returns_descriptor(const CallRecord& record) {
  return record.effect == Effect::open || record.effect == Effect::duplicate;
}

bool is_tracked(int64_t descriptor) {
  return descriptor >= 0 && descriptor < kFirstLibraryDescriptor;
}

[[noreturn]] void throw_malformed_record(size_t position) {
  throw std::runtime_error(
      fmt::format("the call log has a malformed record at offset {}", position));
}

}  // namespace

bool is_binding(const CallRecord& record) {
  if (record.kind == CallRecordKind::intent || record.kind == CallRecordKind::unreplayable)
    return true;
  if (record.kind == CallRecordKind::hint)
    return is_effect_marker(record) || record.number == kOrderedOutputNumber;
  return record.finishes_output || record.extends_file ||
         (record.effect == Effect::read && record.stream >= 0);
}

bool contains_binding_record(std::span<const std::byte> records) {
  for (CallRecord record; !records.empty(); records = records.subspan(record.get_total_size())) {
    std::memcpy(&record, records.data(), sizeof record);
    if (is_binding(record)) return true;
  }
  return false;
}

size_t CallRecordReader::load_records(std::span<const std::byte> committed_records,
                                      std::span<const std::byte> tail_records,
                                      RecordMapper map_memory) {
  *this = {};
  capacity_ = committed_records.size() + tail_records.size() + 1;
  records_ = map_memory(capacity_).release();
  committed_size_ = apply_discards(committed_records, 0);
  const size_t size = apply_discards(tail_records, committed_size_);

  // No lock is reserved for the records after the last output, so their results may be outdated.
  end_ = committed_size_;
  bool is_output_open = false;
  for (size_t position = end_; position < size;) {
    const CallRecord& record = get_record(position);
    position += record.get_total_size();
    if (is_binding(record) || (is_output_open && record.kind == CallRecordKind::call)) {
      end_ = position;
      ends_in_output_ =
          is_output_open || record.kind == CallRecordKind::intent || record.effect == Effect::write;
      if (ends_in_output_) output_end_ = position;
      is_output_open = record.kind == CallRecordKind::intent;
    }
  }
  const size_t dropped_size = size - end_;
  remove_markers();
  compute_outcomes();
  return dropped_size;
}

void CallRecordReader::clear_records() {
  if (records_ != nullptr) call_kernel(SYS_munmap, records_, capacity_);
  *this = {};
}

// Appends `records` to the first `size` bytes, and returns the new size.
size_t CallRecordReader::apply_discards(std::span<const std::byte> records, size_t size) {
  // A discard must end at one of these.
  std::vector<size_t> boundaries{size};
  while (!records.empty()) {
    CallRecord record;
    std::memcpy(&record, records.data(), std::min(sizeof record, records.size()));
    if (record.data_size > records.size() || record.get_total_size() > records.size() ||
        record.kind > CallRecordKind::discard || record.effect > Effect::remove_path) {
      throw_malformed_record(size);
    }
    if (record.kind == CallRecordKind::discard) {
      const auto boundary = std::ranges::lower_bound(boundaries, size - record.result);
      if (boundary == boundaries.end() || *boundary != size - record.result)
        throw_malformed_record(size);
      size = *boundary;
      boundaries.erase(boundary + 1, boundaries.end());
      const bool is_new_host = host_count_ == 0 || record.checksum != last_host_hash_;
      host_count_ += is_new_host ? 1 : 0;
      last_host_hash_ = record.checksum;
      last_host_position_ = is_new_host ? size : std::min(last_host_position_, size);
    } else {
      std::memcpy(records_ + size, records.data(), record.get_total_size());
      size += record.get_total_size();
      boundaries.push_back(size);
    }
    records = records.subspan(record.get_total_size());
  }
  return size;
}

// Finished intents and effect markers only determine the end of the log. A successor that finds
// the effect of its failed process need not make the same calls of the library.
void CallRecordReader::remove_markers() {
  const size_t committed_size = committed_size_;
  const size_t output_end = output_end_;
  const size_t last_host_position = last_host_position_;
  size_t size = 0;
  for (size_t position = 0; position < end_;) {
    const CallRecord record = get_record(position);
    const size_t next_position = position + record.get_total_size();
    has_subprocess_marker_ |= is_subprocess_marker(record);
    const bool is_finished_intent = record.kind == CallRecordKind::intent && next_position != end_;
    if (!is_finished_intent && !is_effect_marker(record)) {
      std::memmove(records_ + size, records_ + position, record.get_total_size());
      size += record.get_total_size();
    }
    position = next_position;
    if (position <= committed_size) committed_size_ = size;
    if (position <= output_end) output_end_ = size;
    if (position <= last_host_position) last_host_position_ = size;
  }
  end_ = size;
}

// Follows each open file description through dup() and close().
void CallRecordReader::compute_outcomes() {
  // Those of the checkpoint have no record, and their descriptor as the index.
  std::vector<CallRecord*> open_records(kFirstLibraryDescriptor);
  std::vector<long> indices(kFirstLibraryDescriptor);
  std::iota(indices.begin(), indices.end(), 0);
  const auto mark_needed = [&](long index) {
    if (is_tracked(index)) needed_descriptors_[index] = true;
    if (index >= kFirstLibraryDescriptor) open_records[index]->is_needed = true;
  };
  for (size_t position = 0; position < end_; position += get_record(position).get_total_size()) {
    CallRecord& record = get_record(position);
    if (record.kind == CallRecordKind::unreplayable && unreplayable_record_ == nullptr) {
      unreplayable_record_ = &record;
    }
    has_locked_intent_ = record.kind == CallRecordKind::intent && record.has_output_lock;
    if (record.has_lock_state) last_lock_record_ = &record;
    if (record.changes_directory) last_directory_record_ = &record;
    const long index = is_tracked(record.descriptor) ? indices[record.descriptor] : -1;
    if (record.effect == Effect::close && index >= 0) indices[record.descriptor] = -1;
    if (record.result < 0) continue;
    if (returns_descriptor(record) && !is_tracked(record.result)) throw_malformed_record(position);
    if (returns_descriptor(record) && record.kind == CallRecordKind::call) {
      open_end_positions_[record.result] = position + record.get_total_size();
    }
    if (record.effect == Effect::open && record.kind == CallRecordKind::call) {
      indices[record.result] = std::ssize(open_records);
      open_records.push_back(&record);
    }
    if (record.effect == Effect::duplicate) indices[record.result] = index;
  }
  std::ranges::for_each(indices, mark_needed);
  for (CallRecord* record : {last_lock_record_, last_directory_record_}) {
    if (record != nullptr) record->is_needed = true;
  }
}

std::vector<const CallRecord*> CallRecordReader::list_path_records() const {
  std::vector<const CallRecord*> records;
  for (size_t position = 0; position < end_; position += get_record(position).get_total_size()) {
    const CallRecord& record = get_record(position);
    if ((record.effect == Effect::create_path || record.effect == Effect::remove_path) &&
        record.result >= 0) {
      records.push_back(&record);
    }
  }
  return records;
}

bool CallRecordReader::is_opened_before_use(int descriptor, bool skips_next_record) const {
  size_t position = position_ + (skips_next_record ? get_record(position_).get_total_size() : 0);
  for (; position < open_end_positions_[descriptor];
       position += get_record(position).get_total_size()) {
    const CallRecord& record = get_record(position);
    if (record.kind != CallRecordKind::call || record.result == -EBADF) continue;
    if (record.descriptor == descriptor) return false;
    if (returns_descriptor(record) && record.result == descriptor) return true;
  }
  return false;
}

std::vector<const CallRecord*> CallRecordReader::list_hints(int number) const {
  std::vector<const CallRecord*> records;
  for (size_t position = 0; position < end_; position += get_record(position).get_total_size()) {
    const CallRecord& record = get_record(position);
    if (record.kind == CallRecordKind::hint && record.number == number) records.push_back(&record);
  }
  return records;
}

std::vector<const CallRecord*> CallRecordReader::list_preceding_records(const CallRecord& record,
                                                                        size_t size) const {
  const size_t end = reinterpret_cast<const std::byte*>(&record) - records_;
  std::vector<const CallRecord*> records;
  for (size_t position = end - std::min(size, end); position < end;
       position += get_record(position).get_total_size()) {
    records.push_back(&get_record(position));
  }
  return records;
}

void CallRecordReader::skip_hints() {
  while (!is_at_end() && peek_record()->kind == CallRecordKind::hint) consume_record();
}

const CallRecord* CallRecordReader::seek_hint(int number, uint64_t checksum) {
  size_t position = position_;
  for (int count = 0; count <= kMaxSkippedHintCount && position < end_; ++count) {
    const CallRecord& record = get_record(position);
    if (record.kind != CallRecordKind::hint) break;
    if (record.number == number && record.checksum == checksum) {
      position_ = position;
      return &record;
    }
    position += record.get_total_size();
  }
  return nullptr;
}

}  // namespace tidemark
