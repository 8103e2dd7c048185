#include "node/checkpoints/chunked_file.h"

#include <algorithm>
#include <functional>

#include "channel/unnamed_file.h"
#include "common/files.h"
#include "restart/image/image_format.h"

namespace tidemark {
namespace {

// Smaller records are mostly relocated data, which differs between processes.
constexpr uint64_t kMinChunkSize = 4 * kImagePageSize;
// One task of the disk thread hashes them all.
constexpr uint64_t kMaxChunkBytesPerImage = uint64_t{512} << 20;
// A file is copied if its other bytes are at most this multiple of its chunks. Punching holes into
// it instead would first write the chunks to the disk.
constexpr uint64_t kMaxCopyFactor = 2;

template <class Value>
Value read_value(const StoredFile& file, uint64_t offset) {
  Value value;
  std::memcpy(static_cast<void*>(&value), file.read_cached(offset, sizeof value).data(),
              sizeof value);
  return value;
}

// Returns the size of each chunk by its offset. A restore verifies the image.
std::map<uint64_t, uint64_t> locate_chunks(const StoredFile& file, uint64_t file_size) {
  using Kind = ImageRecord::Kind;
  std::map<uint64_t, uint64_t> sizes;
  if (file_size < sizeof(ImageHeader) || read_value<ImageHeader>(file, 0).magic != kImageMagic)
    return sizes;
  bool is_read_only = false;
  uint64_t total_size = 0;
  for (uint64_t offset = sizeof(ImageHeader); offset + sizeof(ImageRecord) <= file_size;) {
    const auto record = read_value<ImageRecord>(file, offset);
    offset += sizeof record;
    if (record.kind == Kind::region || record.kind == Kind::stack_region) {
      is_read_only = (record.protection & PROT_WRITE) == 0;
      continue;
    }
    if (record.kind != Kind::data || record.size > kMaxDataRecordSize ||
        offset + record.size >= file_size || total_size >= kMaxChunkBytesPerImage) {
      break;
    }
    if (is_read_only && record.size >= kMinChunkSize) total_size += sizes[offset] = record.size;
    offset += record.size;
  }
  return sizes;
}

// Copies the bytes in [begin, end) that `read_bytes(offset, size)` returns.
void copy_range(auto&& read_bytes, uint64_t begin, uint64_t end, StoredFile& target,
                const std::string& directory) {
  for (; begin < end; begin += kMaxDataRecordSize)
    target.write_at(begin, read_bytes(begin, std::min(end - begin, kMaxDataRecordSize)), directory);
}

}  // namespace

uint64_t ChunkedPart::get_end_offset() const {
  if (pieces.empty()) return 0;
  const Piece& piece = pieces.back();
  return piece.offset + (piece.chunk_key ? piece.chunk_key->size : piece.contents.size());
}

void ChunkedFile::add_extent(uint64_t offset, Extent extent) {
  const uint64_t hole_size = extent.chunk ? extent.key.size : 0;
  if (extents_.emplace(offset, std::move(extent)).second) hole_bytes_ += hole_size;
}

ChunkedFile::Extents::const_iterator ChunkedFile::find_extent(uint64_t offset) const {
  const auto next = extents_.upper_bound(offset);
  if (next == extents_.begin()) return next;
  const auto previous = std::prev(next);
  return previous->first + previous->second.key.size > offset ? previous : next;
}

void ChunkedFile::share_chunks(ChunkPool& pool, uint64_t size) {
  uint64_t chunk_bytes = 0;
  for (const auto& [offset, chunk_size] : locate_chunks(file_, size)) {
    add_extent(offset, {compute_chunk_key(file_.read_cached(offset, chunk_size))});
    chunk_bytes += chunk_size;
  }
  if (chunk_bytes == 0 || size - chunk_bytes > kMaxCopyFactor * chunk_bytes) return;
  try {
    replace_file(pool, size);
  } catch (const std::exception&) {
    // The disk has no room for the copy, and the original is still complete.
    return;
  }
}

void ChunkedFile::replace_file(ChunkPool& pool, uint64_t size) {
  const auto read_original = std::bind_front(&StoredFile::read_cached, &file_);
  StoredFile copy{create_unnamed_file(pool.get_directory())};
  Extents extents = extents_;
  uint64_t copied_size = 0;
  for (auto& [offset, extent] : extents) {
    extent.chunk = pool.find_chunk(extent.key);
    if (!extent.chunk)
      extent.chunk = pool.add_chunk(extent.key, read_original(offset, extent.key.size));
    if (!extent.chunk) continue;
    copy_range(read_original, copied_size, offset, copy, pool.get_directory());
    copied_size = offset + extent.key.size;
  }
  copy_range(read_original, copied_size, size, copy, pool.get_directory());
  file_ = std::move(copy);
  extents_.clear();
  for (auto& [offset, extent] : extents) add_extent(offset, std::move(extent));
}

Bytes ChunkedFile::read_bytes(uint64_t offset, size_t size) const {
  Bytes file_bytes = file_.read_cached(offset, size);
  auto extent = find_extent(offset);
  const uint64_t end = offset + size;
  if (extent == extents_.end() || extent->first >= end) return file_bytes;
  return Bytes::create(size, [&](std::span<std::byte> target) {
    std::ranges::copy(file_bytes.get_view(), target.begin());
    for (; extent != extents_.end() && extent->first < end; ++extent) {
      const auto& [key, chunk] = extent->second;
      if (!chunk) continue;
      const uint64_t begin = std::max(offset, extent->first);
      const Bytes bytes =
          chunk->read_bytes(begin - extent->first, std::min(end, extent->first + key.size) - begin);
      std::ranges::copy(bytes.get_view(), &target[begin - offset]);
    }
  });
}

ChunkedPart ChunkedFile::encode_part(uint64_t offset, size_t size, bool includes_chunks) {
  ChunkedPart part;
  const uint64_t end = offset + size;
  const auto add_other_bytes = [&](uint64_t piece_end) {
    if (offset < piece_end)
      part.pieces.push_back({offset, file_.read_at(offset, piece_end - offset)});
  };
  for (auto extent = find_extent(offset); extent != extents_.end() && extent->first < end;
       ++extent) {
    const ChunkKey& key = extent->second.key;
    add_other_bytes(extent->first);
    if (extent->first >= offset) {
      part.pieces.push_back(
          {extent->first, includes_chunks ? read_bytes(extent->first, key.size) : Bytes(), key});
    }
    offset = extent->first + key.size;
  }
  add_other_bytes(end);
  return part;
}

bool ChunkedFile::store_part(ChunkPool& pool, const ChunkedPart& part) {
  for (const auto& [offset, contents, key] : part.pieces) {
    Extent extent;
    if (key && contents.empty()) {
      extent = {*key, pool.find_chunk(*key)};
      if (!extent.chunk) return false;
    } else if (key) {
      extent.key = compute_chunk_key(contents);
      extent.chunk = pool.add_chunk(extent.key, contents);
    }
    if (!extent.chunk) file_.write_at(offset, contents, pool.get_directory());
    if (key) add_extent(offset, std::move(extent));
  }
  return true;
}

FileDescriptor ChunkedFile::open_complete_file(uint64_t size, const std::string& directory) {
  try {
    for (auto& [offset, extent] : extents_) {
      if (!extent.chunk) continue;
      file_.write_at(offset, extent.chunk->read_bytes(0, extent.key.size), directory);
      extent.chunk.reset();
      hole_bytes_ -= extent.key.size;
    }
  } catch (const std::exception&) {
    // A full disk must not prevent the restore of a checkpoint that it has stored.
    StoredFile copy{create_memory_file("tidemark-checkpoint", 0)};
    copy_range(std::bind_front(&ChunkedFile::read_bytes, this), 0, size, copy, "memory");
    return copy.open_again();
  }
  return file_.open_again();
}

ExternalChunks ChunkedFile::open_chunks(const ChunkPool& pool) const {
  ExternalChunks result{create_memory_file("tidemark-chunk-table", 0)};
  std::vector<ExternalExtent> table;
  for (const auto& [offset, extent] : extents_) {
    if (!extent.chunk) continue;
    table.push_back({offset, extent.chunk->get_offset()});
    result.chunks.push_back(extent.chunk);
  }
  write_bytes(result.table.get(), std::as_bytes(std::span(table)), "the table of chunks");
  if (!table.empty()) result.pool_file = pool.open_file();
  return result;
}

}  // namespace tidemark
