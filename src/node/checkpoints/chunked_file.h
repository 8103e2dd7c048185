#pragma once

#include <optional>

#include "node/checkpoints/chunk_pool.h"

namespace tidemark {

// The encoding of a part of a ChunkedFile. A chunk belongs to the part in which it begins.
struct ChunkedPart {
  struct Piece {
    uint64_t offset = 0;
    // It is empty if the destination is expected to have the chunk.
    Bytes contents;
    std::optional<ChunkKey> chunk_key;
    TIDEMARK_FIELDS(offset, contents, chunk_key)
  };
  std::vector<Piece> pieces;

  uint64_t get_end_offset() const;
  TIDEMARK_FIELDS(pieces)
};

// What a process needs to read a ChunkedFile with its holes; see kExternalDataVariable.
struct ExternalChunks {
  FileDescriptor table;
  FileDescriptor pool_file;
  // They keep the pool from overwriting what the process has mapped.
  std::vector<std::shared_ptr<const ChunkPool::Chunk>> chunks;
};

// The file of a checkpoint, with holes in the place of the chunks that a ChunkPool has. Only the
// disk thread may use it, except where noted. The functions throw std::exception.
class ChunkedFile {
 public:
  // Bytes outside chunks may be accessed through it.
  StoredFile& get_file() { return file_; }
  const StoredFile& get_file() const { return file_; }

  // Finds the chunks of the process image in the file, which has `size` bytes and never changes.
  // Replaces the file by a copy with holes, if that is much smaller.
  void share_chunks(ChunkPool& pool, uint64_t size);

  Bytes read_bytes(uint64_t offset, size_t size) const;
  ChunkedPart encode_part(uint64_t offset, size_t size, bool includes_chunks);
  // Returns false if the pool lacks a chunk that `part` omits.
  bool store_part(ChunkPool& pool, const ChunkedPart& part);
  // Returns a read-only descriptor of the first `size` bytes, without holes.
  FileDescriptor open_complete_file(uint64_t size, const std::string& directory);
  ExternalChunks open_chunks(const ChunkPool& pool) const;

  // Thread-safe.
  uint64_t count_hole_bytes() const { return hole_bytes_; }

 private:
  struct Extent {
    ChunkKey key;
    // It is null if the file has the contents.
    std::shared_ptr<const ChunkPool::Chunk> chunk;
  };
  using Extents = std::map<uint64_t, Extent>;

  // Returns the first extent that ends after `offset`.
  Extents::const_iterator find_extent(uint64_t offset) const;
  void replace_file(ChunkPool& pool, uint64_t size);
  void add_extent(uint64_t offset, Extent extent);

  StoredFile file_;
  // By offset.
  Extents extents_;
  std::atomic<uint64_t> hole_bytes_ = 0;
};

}  // namespace tidemark
