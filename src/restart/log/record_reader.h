#pragma once

#include <array>
#include <span>
#include <vector>

#include "common/posix.h"
#include "restart/log/record.h"
#include "restart/log/record_memory.h"

namespace tidemark {

// A record that the world outside depends on: an output, or input that the node does not repeat.
bool is_binding(const CallRecord& record);
// Whether a replay repeats some of `records` even after its last commit. They are a result of
// take_records().
bool contains_binding_record(std::span<const std::byte> records);

// The records that a restored process replays, and what they will have done at their end.
class CallRecordReader {
 public:
  // See restore_call_state(). Returns the size of the tail's part that it has dropped.
  // Throws std::runtime_error if the records are malformed.
  size_t load_records(std::span<const std::byte> committed_records,
                      std::span<const std::byte> tail_records,
                      RecordMapper map_memory = map_anonymous_memory);
  // Frees the records. Pointers to them stay valid until then.
  void clear_records();

  bool has_records() const { return records_ != nullptr; }
  bool is_at_end() const { return position_ == end_; }
  // Whether the next record follows the last commit.
  bool is_in_tail() const { return position_ >= committed_size_; }

  // The next record, or null. The only intent among the records is the last one.
  const CallRecord* peek_record() const { return is_at_end() ? nullptr : &get_record(position_); }
  void consume_record() { position_ += get_record(position_).get_total_size(); }
  void skip_hints();
  // Skips to the hint for this call, if it is near and only hints precede it. Otherwise returns
  // null.
  const CallRecord* seek_hint(int number, uint64_t checksum);

  // The loaded records among the `size` bytes that precede `record`.
  std::vector<const CallRecord*> list_preceding_records(const CallRecord& record,
                                                        size_t size) const;

  // Whether an intent with `has_output_lock` remains.
  bool ends_in_locked_output() const { return has_locked_intent_ && !is_at_end(); }

  // Whether the last consumed record is known to stem from the host with that hash; see
  // read_host_hash(). `is_checkpoint_host` says that the log has begun there.
  bool is_from_host(uint64_t host_hash, bool is_checkpoint_host) const {
    if (!has_records() || (host_count_ != 0 && last_host_hash_ != host_hash)) return false;
    return (is_checkpoint_host && host_count_ <= 1) ||
           (host_count_ != 0 && position_ > last_host_position_);
  }

  // Whether the last loaded record is that of an output.
  bool ends_in_output() const { return ends_in_output_; }
  // Whether the record of an output after the last commit remains.
  bool has_remaining_output() const { return position_ < output_end_; }

  // The first record of the kind `unreplayable`, or null.
  const CallRecord* get_unreplayable_record() const { return unreplayable_record_; }
  bool has_subprocess_marker() const { return has_subprocess_marker_; }

  // Whether the checkpoint's `descriptor` or a duplicate of it is open at the end.
  bool is_needed(int descriptor) const { return needed_descriptors_[descriptor]; }
  // Whether a remaining record returns `descriptor` before any uses it. Another thread has opened a
  // descriptor that is used first. It ignores the next record if `skips_next_record`.
  bool is_opened_before_use(int descriptor, bool skips_next_record) const;
  // Whether a record replaces that part of the checkpoint's state.
  bool has_lock_state() const { return last_lock_record_ != nullptr; }
  bool changes_directory() const { return last_directory_record_ != nullptr; }
  // The records with the effects create_path and remove_path that have not failed.
  std::vector<const CallRecord*> list_path_records() const;
  std::vector<const CallRecord*> list_hints(int number) const;
  // Whether a remaining record satisfies `predicate`. It does not allocate.
  bool has_remaining_record(const auto& predicate) const {
    for (size_t offset = position_; offset < end_; offset += get_record(offset).get_total_size()) {
      if (predicate(get_record(offset))) return true;
    }
    return false;
  }

 private:
  CallRecord& get_record(size_t position) const {
    return *reinterpret_cast<CallRecord*>(records_ + position);
  }
  size_t apply_discards(std::span<const std::byte> records, size_t size);
  void remove_markers();
  void compute_outcomes();

  // Images omit it.
  std::byte* records_ = nullptr;
  size_t capacity_ = 0;
  size_t position_ = 0;
  size_t end_ = 0;
  size_t committed_size_ = 0;
  size_t output_end_ = 0;
  // The restores in the log have had this many runs of one host. The others describe the last run.
  size_t host_count_ = 0;
  uint64_t last_host_hash_ = 0;
  size_t last_host_position_ = 0;
  const CallRecord* unreplayable_record_ = nullptr;
  bool has_subprocess_marker_ = false;
  bool has_locked_intent_ = false;
  bool ends_in_output_ = false;
  CallRecord* last_lock_record_ = nullptr;
  CallRecord* last_directory_record_ = nullptr;
  std::array<bool, kFirstLibraryDescriptor> needed_descriptors_{};
  std::array<size_t, kFirstLibraryDescriptor> open_end_positions_{};
};

}  // namespace tidemark
