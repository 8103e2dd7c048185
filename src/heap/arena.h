// The part of the shared heap from which one rank allocates.
#pragma once

#include <cstddef>
#include <map>
#include <set>
#include <span>

#include "heap/block_header.h"

namespace tidemark {

// Whether `header` starts an allocated block. Other bytes pass with a probability of 2^-24.
bool is_allocated(const BlockHeader& header);

// A best-fit allocator with coalescing. Its index is private to the process, and is rebuilt from
// the block headers. Not thread-safe.
class Arena {
 public:
  explicit Arena(std::span<std::byte> memory) { add_memory(memory); }

  // `memory` is zero-filled or was left by another Arena. Its address and size are multiples of
  // kBlockHeaderSize. Blocks may extend across adjacent ranges, so a later Arena gets them joined.
  void add_memory(std::span<std::byte> memory);

  // Returns null if no free block has `size_bytes` after its header.
  BlockHeader* allocate_block(size_t size_bytes);
  void free_block(BlockHeader* header);
  const std::set<BlockHeader*>& get_allocated_blocks() const { return allocated_blocks_; }
  // The size of those blocks, with their headers.
  size_t get_allocated_size() const { return allocated_size_; }
  size_t get_largest_free_size() const;

 private:
  // Joins the range with the adjacent free blocks, indexes the result and returns it.
  std::span<std::byte> coalesce_free_block(std::byte* address, size_t size_bytes);
  void index_free_block(std::byte* address, size_t size_bytes);
  // Returns the size of the free block at `address`, or 0 if there is none.
  size_t remove_free_block(std::byte* address);

  std::set<BlockHeader*> allocated_blocks_;
  size_t allocated_size_ = 0;
  std::map<std::byte*, size_t> free_blocks_by_address_;
  std::set<std::pair<size_t, std::byte*>> free_blocks_by_size_;
};

}  // namespace tidemark
