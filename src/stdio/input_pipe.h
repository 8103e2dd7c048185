// A node's end of rank 0's standard input. See input_reader.h.
#pragma once

#include <asio/io_context.hpp>
#include <map>
#include <mutex>
#include <optional>

#include "common/posix.h"
#include "common/stream_usage.h"
#include "stdio/input_reader.h"

namespace tidemark {

// Holds the replicated part of the input, and the last requested chunk. It is thread-safe.
class InputCache {
 public:
  // The answer to `request_chunk` must arrive later, through add_chunk().
  // `unblock_source` is that of an InputReader, or empty if all nodes share the launcher's.
  explicit InputCache(std::function<void(uint64_t offset)> request_chunk,
                      std::function<void(uint64_t offset)> unblock_source = {})
      : request_chunk_(std::move(request_chunk)), unblock_source_(std::move(unblock_source)) {}

  // For a periodic call. Returns an offset that has been requested in vain since the previous one.
  // The other nodes then pass it to unblock_source().
  std::optional<uint64_t> poll_stalled_offset();
  void unblock_source(uint64_t offset) const {
    if (unblock_source_) unblock_source_(offset);
  }

  // For a node's own input. See InputReader. The answer to `request_hash` must arrive later,
  // through add_hash().
  void set_source(std::function<InputExtent()> get_extent,
                  std::function<void(uint64_t size_bytes)> request_hash);
  void add_hash(uint64_t size_bytes, uint64_t hash);
  // For a successor of rank 0: the input of its first node had `digest`.
  void expect_input(const InputDigest& digest);
  // Returns the expected digest, or without one that of this input.
  InputDigest get_digest();
  // Whether this input differs from the expected one. find_chunk() then returns nothing.
  bool has_other_input();
  // Returns the size of the expected input if its end is unknown. No later byte can be compared.
  std::optional<uint64_t> get_comparison_limit();

  void add_chunk(InputChunk chunk);
  // Returns the chunk at `offset`. If it is absent, requests it if necessary.
  std::optional<InputChunk> find_chunk(uint64_t offset);
  // add_chunk() calls `on_chunk`, which may be empty, with the cache locked.
  void set_listener(std::function<void()> on_chunk);

 private:
  enum class Comparison : uint8_t { pending, equal, different };

  // Requires the mutex.
  Comparison compare_input();

  const std::function<void(uint64_t)> request_chunk_;
  const std::function<void(uint64_t)> unblock_source_;
  std::mutex mutex_;
  std::string replicated_bytes_;
  InputDigest digest_;
  std::optional<InputDigest> expected_digest_;
  Comparison comparison_ = Comparison::equal;
  std::function<InputExtent()> get_extent_;
  std::function<void(uint64_t)> request_hash_;
  // The requested hashes of this input, by size.
  std::map<uint64_t, std::optional<uint64_t>> hashes_;
  // This is the last requested chunk, or the end of a short input.
  std::optional<InputChunk> last_chunk_;
  std::optional<uint64_t> requested_offset_;
  std::optional<uint64_t> polled_offset_;
  std::function<void()> on_chunk_;
};

// Writes the input from `offset` on to the pipe of one process, without blocking the event loop. A
// cache has at most one writer at a time, and must outlive it.
class InputPipeWriter {
 public:
  // `on_error` is called if a part of the input is unavailable. The pipe then stays open, so that
  // its reader cannot mistake the error for the end of the input.
  //
  // A program that never reads does not depend on InputCache::has_other_input(). So the pipe then
  // gets one *sentinel* byte, and the error is reported once that has been read.
  InputPipeWriter(asio::io_context& io_context, InputCache& cache, FileDescriptor pipe,
                  std::function<void(const std::string& reason)> on_error, uint64_t offset = 0);
  InputPipeWriter(const InputPipeWriter&) = delete;
  ~InputPipeWriter();

  // Returns the offset of the first byte that the pipe has not received.
  uint64_t get_offset() const;
  // Calls `on_error` and returns true if the sentinel has been read. The caller must ask
  // periodically, and before each effect of the process.
  bool check_sentinel();
  // Returns whether the pipe's reader, which is at `read_offset`, may have read a byte or the end
  // beyond InputCache::get_comparison_limit().
  bool has_exceeded_comparison_limit(uint64_t read_offset) const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace tidemark
