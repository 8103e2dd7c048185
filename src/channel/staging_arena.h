// Memory into which a worker encodes diffs, and from which its node sends and applies them.
#pragma once

#include <atomic>
#include <mutex>
#include <span>

#include "common/chunked_mapping.h"
#include "common/fields.h"

namespace tidemark {

struct ArenaRange {
  uint64_t offset = 0;
  uint32_t size = 0;
  TIDEMARK_FIELDS(offset, size)
};

// One process's mapping of the arena: a header, then segments with reference counts. Thread-safe.
class StagingArena {
 public:
  static constexpr size_t kSegmentSize = size_t{4} << 20;
  static constexpr size_t kMaxSegmentCount = size_t{1} << 16;

  // The memory file grows with the use of the arena, up to `segment_count` segments.
  explicit StagingArena(FileDescriptor file, size_t segment_count = kMaxSegmentCount);

  int get_descriptor() const { return file_.get(); }
  bool contains_range(ArenaRange range) const;
  std::span<std::byte> get_bytes(ArenaRange range) const;
  // Ends the reference that ArenaWriter::retain_bytes() created.
  void release_range(ArenaRange range);
  // Total size of the ranges that have not been released.
  uint64_t get_retained_size() const;

  // For the worker: frees the memory of the segments that were not needed since the previous call.
  void trim_memory();

 private:
  friend class ArenaWriter;
  struct Header;

  Header& get_header() const;
  // Returns the index of the first free segment, with one reference, or 0 if there is none.
  size_t allocate_segment();

  FileDescriptor file_;
  size_t segment_count_;
  ChunkedMapping mapping_;
  std::mutex allocation_mutex_;
  size_t touched_segment_end_ = 0;
  size_t needed_segment_end_ = 0;
};

// Allocates consecutive ranges for one thread. Never waits for the node.
class ArenaWriter {
 public:
  explicit ArenaWriter(StagingArena& arena) : arena_(arena) {}
  ArenaWriter(const ArenaWriter&) = delete;
  ArenaWriter& operator=(const ArenaWriter&) = delete;
  ~ArenaWriter() {
    if (!is_destroying_restored_objects) release_segment();
  }

  // Returns `size` <= kSegmentSize bytes, or an empty span if the arena is full.
  std::span<std::byte> reserve_bytes(size_t size);
  // Keeps the first `size` bytes of the last reservation until StagingArena::release_range().
  ArenaRange retain_bytes(size_t size);

 private:
  void release_segment();

  StagingArena& arena_;
  size_t segment_ = 0;
  size_t used_size_ = 0;
};

}  // namespace tidemark
