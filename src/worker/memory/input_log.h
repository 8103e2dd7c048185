// The input log: all that a worker receives after a checkpoint, and hashes of what it commits. Its
// node stores it as one byte stream. See journal/decisions/automatic-restart.md.
//
// A *segment* consists of the records up to the next grant or commit. A replay applies a segment's
// page records at its start, so the order of faults, read-ahead and eviction does not matter.
#pragma once

#include <atomic>
#include <span>
#include <string>
#include <vector>

#include "channel/worker_channel.h"

namespace tidemark {

enum class InputKind : uint32_t {
  // The payload has the contents of pages that were absent.
  whole_pages,
  // Absent pages that have the contents of their last `whole_pages` record again.
  repeated_pages,
  zero_pages,
  // The payload is a masked record that changes one resident page.
  masked_page,
  // Likewise a checked record, for a page that the program cannot have written in the segment.
  checked_page,
  valid_pages,
  invalid_pages,
  // The program may have accessed these pages earlier in the segment, so they leave at its end.
  dropped_pages,
  // From this segment on, the program may write these pages in any interval, and no longer.
  exclusive_pages,
  returned_pages,
  // A LoggedValue.
  value,
  // LoggedCalls.
  system_calls,
  // A LoggedRestart.
  restart,
  // A std::vector<OpenedBlock>; see InputLog::append_preview().
  commit_preview,
  // A LoggedCommit that only an audit of the open interval takes for a commit.
  trial_commit,
  // A LoggedGrant.
  grant,
  // A LoggedCommit. It precedes the request, so the log can end with one that never took effect.
  commit,
};

struct InputHeader {
  InputKind kind{};
  uint32_t payload_size = 0;
  PageMask pages = 0;
  BlockId block{};
  uint32_t padding = 0;
};

// The result of an operation that a replay cannot repeat, such as the mapping of a region.
struct LoggedValue {
  std::string label;
  Bytes bytes;
  TIDEMARK_FIELDS(label, bytes)
};

struct LoggedCalls {
  // A part of a result of take_records(). The parts count only if the log has the last one.
  Bytes records;
  // The bytes of the standard input that these and all earlier records contain.
  uint64_t input_offset = 0;
  bool is_last_part = true;
  TIDEMARK_FIELDS(records, input_offset, is_last_part)
};

// The first record of a process that has replayed this log.
struct LoggedRestart {
  // The bytes between the last commit and this record, of which only the system calls count.
  uint64_t discarded_size_bytes = 0;
  uint32_t restart_count = 0;
  TIDEMARK_FIELDS(discarded_size_bytes, restart_count)
};

struct LoggedGrant {
  // It is absent for a barrier and for a condition wait.
  std::optional<LockId> lock;
  // Its pages are in page records.
  Granted grant;
  TIDEMARK_FIELDS(lock, grant)
};

struct OpenedBlock {
  BlockId block{};
  // The program could write these pages during the interval.
  PageMask opened_pages = 0;
  // `hash` covers these opened pages.
  PageMask hashed_pages = 0;
  uint64_t hash = 0;
  bool operator==(const OpenedBlock&) const = default;
  TIDEMARK_FIELDS(block, opened_pages, hashed_pages, hash)
};

struct LoggedCommit {
  CommitKind kind = CommitKind::release;
  LockId lock{};
  uint64_t contribution_hash = 0;
  // In ascending order.
  std::vector<OpenedBlock> blocks;
  // `blocks` omits the elements of the interval's `commit_preview` record.
  bool extends_preview = false;
  TIDEMARK_FIELDS(kind, lock, contribution_hash, blocks, extends_preview)
};

uint64_t hash_page(const std::byte* page);
// The hash of a block is the sum of these terms over its hashed pages.
constexpr uint64_t to_block_hash_term(unsigned page_index, uint64_t page_hash) {
  return page_hash * (2 * page_index + 1);
}
uint64_t hash_contributions(const Contributions& contributions);

// Buffers records and queues them in the channel. Guarded by the worker's mutex.
class InputLog {
 public:
  // `channel` must outlive this object.
  explicit InputLog(WorkerChannel& channel) : channel_(channel) {}

  // The append functions do nothing unless the log is recording.
  bool is_recording() const { return is_recording_; }
  // `input_offset` is that of the earlier LoggedCalls.
  void start_recording(uint64_t input_offset);
  // Discards the buffered records.
  void stop_recording();

  // Appends nothing for an empty set.
  void append_pages(InputKind kind, PageSet pages, std::span<const std::byte> payload = {}) {
    if (pages.pages != 0) append_record(kind, pages, payload);
  }
  template <class Value>
  void append_value(InputKind kind, const Value& value) {
    if (is_recording_) append_record(kind, {}, encode_value(value).get_view());
  }
  // Logs the ascending blocks that the next commit will probably have, at most once per interval.
  // They travel while an acquire waits, and its release has only the changes. That keeps it small
  // enough for an early release.
  void append_preview(std::vector<OpenedBlock> blocks);
  bool has_preview() const { return !preview_.empty(); }
  void append_commit(LoggedCommit commit);
  // See InputLogRequest for `is_binding` and `later_locks`.
  void append_system_calls(const LoggedCalls& calls, bool is_binding,
                           const std::set<LockId>& later_locks);
  // Queues the buffered records. It precedes each request that needs them to be replicated.
  void flush_records();

  // The bytes since start_recording().
  uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  void append_record(InputKind kind, PageSet pages, std::span<const std::byte> payload);

  WorkerChannel& channel_;
  // The handler of SIGTERM reads it without the mutex.
  std::atomic<bool> is_recording_ = false;
  std::vector<std::byte> buffer_;
  uint64_t input_offset_ = 0;
  uint64_t buffered_input_bytes_ = 0;
  bool is_buffer_binding_ = false;
  std::set<LockId> later_locks_;
  uint64_t size_bytes_ = 0;
  std::vector<OpenedBlock> preview_;
};

}  // namespace tidemark
