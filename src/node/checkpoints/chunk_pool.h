// Stores once what the checkpoints of one node have in common. A *chunk* is a data record of a
// read-only mapping in a process image. See journal/decisions/shared-chunks.md.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "common/fields.h"
#include "node/checkpoints/stored_file.h"

namespace tidemark {

// Identifies a chunk by its contents, whatever file they have come from.
struct ChunkKey {
  uint64_t low_hash = 0;
  uint64_t high_hash = 0;
  uint32_t size = 0;
  auto operator<=>(const ChunkKey&) const = default;
  TIDEMARK_FIELDS(low_hash, high_hash, size)
};

ChunkKey compute_chunk_key(const Bytes& contents);

// It must be owned by a std::shared_ptr. Only the disk thread finds, adds and reads chunks, but any
// thread may release them.
class ChunkPool : public std::enable_shared_from_this<ChunkPool> {
 public:
  // The pool keeps the contents while this object exists.
  class Chunk {
   public:
    Chunk(std::shared_ptr<ChunkPool> pool, const ChunkKey& key, uint64_t offset);
    Chunk(const Chunk&) = delete;
    Chunk& operator=(const Chunk&) = delete;
    ~Chunk();

    Bytes read_bytes(uint64_t offset, size_t size) const {
      return pool_->file_.read_cached(offset_ + offset, size);
    }
    // In the file of open_file(). It is a multiple of the page size.
    uint64_t get_offset() const { return offset_; }

   private:
    const std::shared_ptr<ChunkPool> pool_;
    const ChunkKey key_;
    const uint64_t offset_;
  };

  explicit ChunkPool(std::string directory) : directory_(std::move(directory)) {}

  // Returns null if the pool lacks it.
  std::shared_ptr<const Chunk> find_chunk(const ChunkKey& key);
  // `key` is that of `contents`. Returns null if the pool lacks them, and cannot write them.
  std::shared_ptr<const Chunk> add_chunk(const ChunkKey& key, const Bytes& contents);

  // Requires a chunk.
  FileDescriptor open_file() const { return file_.open_again(); }

  const std::string& get_directory() const { return directory_; }
  // Thread-safe.
  uint64_t count_bytes() const { return size_bytes_; }

 private:
  const std::string directory_;
  // It is sparse, with room for the largest chunk at each offset.
  StoredFile file_;
  uint64_t end_offset_ = 0;
  std::atomic<uint64_t> size_bytes_ = 0;
  // It guards the next two members.
  std::mutex mutex_;
  std::map<ChunkKey, std::weak_ptr<const Chunk>> chunks_;
  std::vector<uint64_t> free_offsets_;
};

}  // namespace tidemark
