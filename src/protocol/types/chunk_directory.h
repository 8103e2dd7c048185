#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace tidemark {

// The top level of the tables that are indexed by block: a sorted array of chunks, each for a range
// of blocks. A bulk commit visits hundreds of thousands of blocks in ascending order, so a lookup
// starts at the previous one. Even const functions are therefore not thread-safe.
template <class Chunk>
class ChunkDirectory {
 public:
  struct Slot {
    uint32_t index = 0;
    Chunk chunk;
  };

  // The position of the first slot whose index is at least `index`.
  size_t find_position(uint32_t index) const {
    if (hint_ < slots_.size() && slots_[hint_].index == index) return hint_;
    return hint_ = std::ranges::lower_bound(slots_, index, {}, &Slot::index) - slots_.begin();
  }
  // Returns null if there is no such chunk.
  Chunk* find_chunk(uint32_t index) const {
    const size_t position = find_position(index);
    return position < slots_.size() && slots_[position].index == index ? &slots_[position].chunk
                                                                       : nullptr;
  }
  // Adds the chunk if necessary, which moves the others.
  Chunk& get_chunk(uint32_t index) {
    if (Chunk* chunk = find_chunk(index)) return *chunk;
    return slots_.insert(slots_.begin() + find_position(index), Slot{index, {}})->chunk;
  }
  void remove_chunk(uint32_t index) { slots_.erase(slots_.begin() + find_position(index)); }

  // The containers above this class decide what is const.
  std::vector<Slot>& get_slots() const { return slots_; }

 private:
  mutable std::vector<Slot> slots_;
  mutable size_t hint_ = 0;
};

}  // namespace tidemark
