#pragma once

#include <array>
#include <bit>
#include <memory>
#include <optional>
#include <utility>

#include "common/check.h"
#include "common/identifiers.h"
#include "protocol/types/chunk_directory.h"

namespace tidemark {

// A subset of std::map<BlockId, Value> that keeps the values of adjacent blocks adjacent in memory.
// A node of a tree or a hash table would cost a cache miss for each small diff. References and
// iterators stay valid until their entry is erased. Not thread-safe, even if const.
template <class Value>
class BlockMap {
 public:
  using value_type = std::pair<const BlockId, Value>;

  template <class Entry>
  class Iterator {
   public:
    using value_type = BlockMap::value_type;
    using difference_type = std::ptrdiff_t;
    using reference = Entry&;
    using pointer = Entry*;
    using iterator_category = std::forward_iterator_tag;

    Iterator() = default;
    Iterator(const BlockMap* map, Entry* entry) : map_(map), entry_(entry) {}
    Entry& operator*() const { return *entry_; }
    Entry* operator->() const { return entry_; }
    Iterator& operator++() {
      entry_ = map_->find_first_entry(to_index(entry_->first) + 1);
      return *this;
    }
    Iterator operator++(int) { return std::exchange(*this, ++Iterator(*this)); }
    bool operator==(const Iterator& other) const { return entry_ == other.entry_; }

   private:
    const BlockMap* map_ = nullptr;
    Entry* entry_ = nullptr;
  };
  using iterator = Iterator<value_type>;
  using const_iterator = Iterator<const value_type>;

  iterator begin() { return {this, find_first_entry(0)}; }
  iterator end() { return {}; }
  const_iterator begin() const { return {this, find_first_entry(0)}; }
  const_iterator end() const { return {}; }
  iterator find(BlockId block) { return {this, find_entry(block)}; }
  const_iterator find(BlockId block) const { return {this, find_entry(block)}; }
  const_iterator lower_bound(BlockId block) const {
    return {this, find_first_entry(to_index(block))};
  }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  Value& at(BlockId block) {
    value_type* entry = find_entry(block);
    TIDEMARK_CHECK(entry != nullptr);
    return entry->second;
  }
  Value& operator[](BlockId block) {
    std::unique_ptr<Chunk>& chunk = chunks_.get_chunk(to_index(block) / kChunkSize);
    if (!chunk) chunk = std::make_unique<Chunk>();
    std::optional<value_type>& entry = chunk->entries[to_index(block) % kChunkSize];
    if ((chunk->used_entries & get_entry_bit(block)) == 0) {
      entry.emplace(block, Value{});
      chunk->used_entries |= get_entry_bit(block);
      ++size_;
    }
    return entry->second;  // NOLINT(bugprone-unchecked-optional-access)
  }

  void erase(BlockId block) {
    if (find_entry(block) == nullptr) return;
    Chunk& chunk = *chunks_.get_chunk(to_index(block) / kChunkSize);
    chunk.entries[to_index(block) % kChunkSize].reset();
    chunk.used_entries &= ~get_entry_bit(block);
    --size_;
    if (chunk.used_entries == 0) chunks_.remove_chunk(to_index(block) / kChunkSize);
  }
  iterator erase(iterator position) {
    const BlockId block = (position++)->first;
    erase(block);
    return position;
  }
  void clear() {
    chunks_ = {};
    size_ = 0;
  }

 private:
  static constexpr uint32_t kChunkSize = 64;
  struct Chunk {
    // A defaulted constructor would make std::make_unique() clear the storage of all entries.
    Chunk() {}  // NOLINT(modernize-use-equals-default)
    uint64_t used_entries = 0;
    std::array<std::optional<value_type>, kChunkSize> entries;
  };

  static uint64_t get_entry_bit(BlockId block) {
    return uint64_t{1} << to_index(block) % kChunkSize;
  }
  value_type* find_entry(BlockId block) const {
    const std::unique_ptr<Chunk>* chunk = chunks_.find_chunk(to_index(block) / kChunkSize);
    if (chunk == nullptr || ((*chunk)->used_entries & get_entry_bit(block)) == 0) return nullptr;
    return &*(*chunk)->entries[to_index(block) % kChunkSize];
  }
  // The first entry whose block is at least `index`, or null.
  value_type* find_first_entry(uint32_t index) const {
    const auto& slots = chunks_.get_slots();
    for (size_t position = chunks_.find_position(index / kChunkSize); position < slots.size();
         ++position) {
      const auto& [chunk_index, chunk] = slots[position];
      const unsigned first = chunk_index == index / kChunkSize ? index % kChunkSize : 0;
      if (const uint64_t later = chunk->used_entries >> first) {
        return &*chunk->entries[first + std::countr_zero(later)];
      }
    }
    return nullptr;
  }

  ChunkDirectory<std::unique_ptr<Chunk>> chunks_;
  size_t size_ = 0;
};

}  // namespace tidemark
