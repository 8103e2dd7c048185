#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "common/posix.h"

namespace tidemark {

// The step in which views of shared memory and their files grow; a multiple of kHugePageSize.
inline constexpr size_t kChunkSize = size_t{64} << 20;

// A large, sparsely used array whose chunks are mapped at their first use, so that the others count
// against none of ulimit -v, -d and -f. Chunks are not adjacent in memory, and a forked child does
// not inherit them. Beyond the first few hundred chunks of a file, or a few thousand under a
// ulimit -v, many share each mapping, which bounds the use of vm.max_map_count. Thread-safe.
class ChunkedMapping {
 public:
  struct Layout {
    size_t chunk_count = 0;
    size_t chunk_size = kChunkSize;
    int protection = PROT_READ | PROT_WRITE;
    // A memory file that outlives the object, or -1 for private memory. Writable chunks extend it.
    int descriptor = -1;
    // From `file_offset` on, the chunks are adjacent, and the file grows by `file_growth_size`.
    size_t file_offset = 0;
    size_t file_growth_size = kChunkSize;
    // For private memory. It excludes the first huge page, so that a small array stays small.
    bool uses_huge_pages = false;
  };

  explicit ChunkedMapping(const Layout& layout);

  // Both throw std::system_error at a limit of the process.
  std::byte* get_chunk(size_t chunk_index) const {
    std::byte* chunk = get_entry(chunk_index).load(std::memory_order_acquire);
    return chunk != nullptr ? chunk : map_chunk(chunk_index);
  }
  // Requires chunks of kChunkSize.
  std::byte* get_address(size_t offset) const {
    return get_chunk(offset / kChunkSize) + offset % kChunkSize;
  }

  // Unmaps the chunks within the range, which nothing may be using, and frees the kernel's page
  // tables of its rest. Private memory reads as zero afterwards; a file keeps its contents.
  void release_range(size_t offset, size_t size) const;
  // Frees the kernel's page tables of all chunks of a file. Other threads may be using them.
  void remap_chunks() const;

 private:
  std::atomic<std::byte*>& get_entry(size_t chunk_index) const {
    return reinterpret_cast<std::atomic<std::byte*>*>(entries_.data())[chunk_index];
  }
  size_t get_file_offset(size_t chunk_index) const {
    return layout_.file_offset + chunk_index * layout_.chunk_size;
  }
  std::byte* map_chunk(size_t chunk_index) const;
  // Returns the chunk's address within the mapping of its group.
  std::byte* map_chunk_group(size_t chunk_index) const;

  Layout layout_;
  Mapping entries_;
  mutable std::mutex mutex_;
  // The mapping of a chunk within a group is empty.
  mutable std::map<size_t, Mapping> chunks_;
  // By the index of the first chunk.
  mutable std::map<size_t, Mapping> chunk_groups_;
};

}  // namespace tidemark
