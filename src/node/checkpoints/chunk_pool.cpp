#include "node/checkpoints/chunk_pool.h"

#include "channel/unnamed_file.h"
#include "restart/image/image_format.h"

namespace tidemark {

ChunkKey compute_chunk_key(const Bytes& contents) {
  const XXH128_hash_t hash = XXH3_128bits(contents.data(), contents.size());
  return {hash.low64, hash.high64, static_cast<uint32_t>(contents.size())};
}

ChunkPool::Chunk::Chunk(std::shared_ptr<ChunkPool> pool, const ChunkKey& key, uint64_t offset)
    : pool_(std::move(pool)), key_(key), offset_(offset) {
  pool_->size_bytes_ += key_.size;
}

ChunkPool::Chunk::~Chunk() {
  const std::scoped_lock lock(pool_->mutex_);
  // The disk thread may have added the contents again.
  const auto entry = pool_->chunks_.find(key_);
  if (entry != pool_->chunks_.end() && entry->second.expired()) pool_->chunks_.erase(entry);
  pool_->free_offsets_.push_back(offset_);
  pool_->size_bytes_ -= key_.size;
}

std::shared_ptr<const ChunkPool::Chunk> ChunkPool::find_chunk(const ChunkKey& key) {
  const std::scoped_lock lock(mutex_);
  const auto entry = chunks_.find(key);
  return entry == chunks_.end() ? nullptr : entry->second.lock();
}

std::shared_ptr<const ChunkPool::Chunk> ChunkPool::add_chunk(const ChunkKey& key,
                                                             const Bytes& contents) {
  if (auto chunk = find_chunk(key)) return chunk;
  if (contents.size() > kMaxDataRecordSize) return nullptr;
  std::unique_lock lock(mutex_);
  if (free_offsets_.empty())
    free_offsets_.push_back(std::exchange(end_offset_, end_offset_ + kMaxDataRecordSize));
  const uint64_t offset = free_offsets_.back();
  free_offsets_.pop_back();
  lock.unlock();
  auto chunk = std::make_shared<const Chunk>(shared_from_this(), key, offset);
  try {
    if (file_.descriptor.get() < 0) file_ = {create_unnamed_file(directory_)};
    file_.write_at(offset, contents, directory_);
  } catch (const std::exception&) {
    // The caller's own file may still have room, as under ulimit -f.
    return nullptr;
  }
  lock.lock();
  chunks_[key] = chunk;
  return chunk;
}

}  // namespace tidemark
