// Reads the input log that a restored process receives.
#pragma once

#include <map>

#include "restart/log/record_memory.h"
#include "worker/memory/input_log.h"

namespace tidemark {

struct InputRecord {
  InputKind kind{};
  PageSet pages;
  std::span<const std::byte> payload;
  // The offset after this record.
  size_t end_offset = 0;

  // Throws std::runtime_error if the payload is malformed.
  template <class Value>
  Value decode_payload() const {
    if (auto value = decode_value<Value>(Bytes(nullptr, payload))) return std::move(*value);
    throw std::runtime_error("the input log has a malformed record");
  }
};

// Iterates over the records up to a given commit, without those of intervals that a failure has
// discarded. The functions throw std::runtime_error if the log is malformed or too short.
class LogReader {
 public:
  struct SystemCalls {
    Mapping memory;
    // These two are in `memory`.
    std::span<const std::byte> committed_records;
    std::span<const std::byte> tail_records;
    // That of the last LoggedCalls.
    uint64_t input_offset = 0;
  };

  // `log` must outlive the reader. If `accepts_trial_commit`, a `trial_commit` record that no
  // commit follows counts as one.
  LogReader(std::span<const std::byte> log, uint64_t commit_count,
            bool accepts_trial_commit = false);

  // The next record. It requires that the last commit has not been skipped.
  InputRecord peek_record() const { return read_kept_record(offset_); }
  void skip_record() { offset_ = peek_record().end_offset; }
  // Decodes the next commit, with the blocks of its preview. Requires the start of an interval.
  LoggedCommit read_next_commit() const;
  // Returns the pages of the `dropped_pages` records before that commit.
  std::vector<PageSet> list_dropped_pages() const;

  SystemCalls collect_system_calls(RecordMapper map_memory = map_anonymous_memory) const;
  // Returns the grant with which a failed process completed the barrier or the condition wait of
  // the last commit, if the log has it.
  std::optional<Granted> find_tail_grant() const;
  // The number of bytes after the last commit.
  uint64_t get_tail_size() const { return log_.size() - committed_size_; }
  // That of the last LoggedRestart, or 0.
  uint32_t get_last_restart_count() const { return last_restart_count_; }

 private:
  InputRecord read_record(size_t offset) const;
  InputRecord read_kept_record(size_t offset) const;
  InputRecord find_commit(size_t offset) const;

  std::span<const std::byte> log_;
  // Maps the first offset of each discarded range to its end.
  std::map<size_t, size_t> discarded_ranges_;
  // The end of that record.
  std::optional<size_t> trial_end_offset_;
  size_t committed_size_ = 0;
  uint32_t last_restart_count_ = 0;
  size_t offset_ = 0;
};

}  // namespace tidemark
