#include "restart/calls/record_reader.h"

#include <cstring>

#include "common/check.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

constexpr int kMaxSkippedHintCount = 64;

// A record that the world outside depends on: an output, or input that the node does not repeat.
bool is_binding(const Record& record) {
  if (record.kind == RecordKind::intent || record.kind == RecordKind::unreplayable) return true;
  return record.kind == RecordKind::call && record.effect == Effect::read && record.stream >= 0;
}

bool is_tracked(int64_t descriptor) {
  return descriptor >= 0 && descriptor < kFirstLibraryDescriptor;
}

}  // namespace

size_t RecordReader::load_records(std::span<const std::byte> committed_records,
                                  std::span<const std::byte> tail_records) {
  *this = {};
  capacity_ = committed_records.size() + tail_records.size() + 1;
  records_ = Mapping(capacity_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS).release();
  committed_size_ = apply_discards(committed_records, 0);
  const size_t size = apply_discards(tail_records, committed_size_);

  // No lock is reserved for the records after the last output, so their results may be outdated.
  end_ = committed_size_;
  bool is_output_open = false;
  for (size_t position = end_; position < size;) {
    const Record& record = get_record(position);
    position += record.get_total_size();
    if (is_binding(record) || (is_output_open && record.kind == RecordKind::call)) {
      end_ = position;
      is_output_open = record.kind == RecordKind::intent;
    }
  }
  const size_t dropped_size = size - end_;
  remove_finished_intents();
  compute_outcomes();
  return dropped_size;
}

void RecordReader::clear_records() {
  if (records_ != nullptr) call_kernel(SYS_munmap, records_, capacity_);
  *this = {};
}

// Appends `records` to the first `size` bytes, and returns the new size.
size_t RecordReader::apply_discards(std::span<const std::byte> records, size_t size) {
  while (!records.empty()) {
    Record record;
    TIDEMARK_CHECK(records.size() >= sizeof record);
    std::memcpy(&record, records.data(), sizeof record);
    TIDEMARK_CHECK(record.get_total_size() <= records.size());
    if (record.kind == RecordKind::discard) {
      TIDEMARK_CHECK(static_cast<size_t>(record.result) <= size - committed_size_);
      size -= record.result;
    } else {
      std::memcpy(records_ + size, records.data(), record.get_total_size());
      size += record.get_total_size();
    }
    records = records.subspan(record.get_total_size());
  }
  return size;
}

void RecordReader::remove_finished_intents() {
  const size_t committed_size = committed_size_;
  size_t size = 0;
  for (size_t position = 0; position < end_;) {
    const Record record = get_record(position);
    const size_t next_position = position + record.get_total_size();
    if (record.kind != RecordKind::intent || next_position == end_) {
      std::memmove(records_ + size, records_ + position, record.get_total_size());
      size += record.get_total_size();
    }
    position = next_position;
    if (position <= committed_size) committed_size_ = size;
    if (position <= committed_size && record.kind == RecordKind::commit && record.result != 0) {
      durable_size_ = size;
    }
  }
  end_ = size;
}

// Follows each open file description through dup() and close().
void RecordReader::compute_outcomes() {
  struct Description {
    // One of these two is set.
    Record* open_record = nullptr;
    Outcome* outcome = nullptr;
    Record* last_lock_record = nullptr;
  };
  std::vector<Description> descriptions;
  std::vector<long> indices;
  for (Outcome& outcome : outcomes_) {
    indices.push_back(std::ssize(descriptions));
    descriptions.push_back({.outcome = &outcome});
  }
  for (size_t position = 0; position < end_; position += get_record(position).get_total_size()) {
    Record& record = get_record(position);
    if (record.kind == RecordKind::unreplayable && unreplayable_record_ == nullptr) {
      unreplayable_record_ = &record;
    }
    const long index = is_tracked(record.descriptor) ? indices[record.descriptor] : -1;
    if (record.effect == Effect::close && index >= 0) indices[record.descriptor] = -1;
    if (record.result < 0) continue;
    if (record.effect == Effect::open && record.kind == RecordKind::call) {
      indices.at(record.result) = std::ssize(descriptions);
      descriptions.push_back({.open_record = &record});
    }
    if (index < 0) continue;
    Description& description = descriptions[index];
    if (record.effect == Effect::duplicate) indices.at(record.result) = index;
    if (record.effect == Effect::lock) description.last_lock_record = &record;
    if (record.effect == Effect::remove_path && description.open_record != nullptr) {
      description.open_record->is_unlinked = true;
    }
  }
  for (const long index : indices) {
    if (index < 0) continue;
    const auto [open_record, outcome, last_lock_record] = descriptions[index];
    if (open_record != nullptr) open_record->is_needed = true;
    if (outcome != nullptr) *outcome = {true, last_lock_record != nullptr};
    if (last_lock_record != nullptr) last_lock_record->is_needed = true;
  }
}

void RecordReader::skip_hints() {
  while (!is_at_end() && peek_record()->kind == RecordKind::hint) consume_record();
}

const Record* RecordReader::seek_hint(int number, uint64_t checksum) {
  size_t position = position_;
  for (int count = 0; count <= kMaxSkippedHintCount && position < end_; ++count) {
    const Record& record = get_record(position);
    if (record.kind != RecordKind::hint) break;
    if (record.number == number && record.checksum == checksum) {
      position_ = position;
      return &record;
    }
    position += record.get_total_size();
  }
  return nullptr;
}

}  // namespace tidemark
