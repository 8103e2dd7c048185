// The same range of offsets in several arrays of equal size, before and after some diffs. Page
// indices and byte offsets count from the start of an array.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "diff/block_diff.h"

namespace tidemark {

inline constexpr unsigned kMaxWindowArrayCount = 12;
inline constexpr unsigned kWindowBlockCount = 64;

using PageBuffer = std::array<std::byte, kPageSize>;

struct ArrayBlock {
  uint8_t array = 0;
  // The number of blocks between the start of the array and this one.
  uint32_t offset = 0;
  int64_t get_page_index(unsigned index) const { return int64_t{offset} * kPagesPerBlock + index; }
  auto operator<=>(const ArrayBlock&) const = default;
  TIDEMARK_FIELDS(array, offset)
};

// Has only delta records. No two diffs of a window have the same location.
struct WindowDiff {
  ArrayBlock location;
  BlockDiff diff;
};

// One version of an array.
struct ArrayInput {
  uint8_t array = 0;
  // Whether the window's diffs are applied.
  bool is_new = false;
  auto operator<=>(const ArrayInput&) const = default;
  TIDEMARK_FIELDS(array, is_new)
};

// All that is outside the window, or was not added, reads as zeros. Every `location` that is passed
// to it must satisfy contains_block().
class ArrayWindow {
 public:
  // Covers kWindowBlockCount blocks from `first_offset`.
  explicit ArrayWindow(uint32_t first_offset);

  bool contains_block(ArrayBlock location) const {
    return location.array < kMaxWindowArrayCount && location.offset >= first_offset_ &&
           location.offset - first_offset_ < kWindowBlockCount;
  }
  // Whether any array has committed pages at `offset`.
  bool has_offset(uint32_t offset) const;
  // Refers to `pages` of the kBlockSize bytes at `block`. If they change during their use, the
  // results are meaningless but within their bounds.
  void add_committed_pages(ArrayBlock location, PageMask pages, const std::byte* block);
  // Makes the window independent of the blocks that were added.
  void copy_committed_pages();
  // Returns a block whose `pages` are the new version from now on. They are uninitialized.
  std::byte* allocate_new_pages(ArrayBlock location, PageMask pages);
  // Makes the new version of the diff's pages.
  void apply_diff(const WindowDiff& diff);

  // The arrays that have committed or new pages are below this index.
  unsigned get_array_count() const { return array_count_; }
  // The ascending indices of the pages that have a new version.
  std::vector<int64_t> list_changed_pages(uint8_t array) const;
  const std::byte* get_page(ArrayInput input, int64_t page_index) const;
  // The kPageSize bytes at `offset` of the array. Uses `buffer` unless they are contiguous.
  const std::byte* read_bytes(ArrayInput input, int64_t offset, PageBuffer& buffer) const;

 private:
  struct BlockVersion {
    PageMask pages = 0;
    const std::byte* block = nullptr;
  };
  struct BlockVersions {
    BlockVersion committed;
    BlockVersion changed;
  };
  struct alignas(64) BlockBuffer {
    std::array<std::byte, kBlockSize> bytes;
  };

  size_t get_table_index(ArrayBlock location) const {
    return size_t{location.array} * kWindowBlockCount + (location.offset - first_offset_);
  }
  BlockVersions& add_block(ArrayBlock location);
  std::byte* allocate_block();

  uint32_t first_offset_;
  unsigned array_count_ = 0;
  std::vector<BlockVersions> block_table_;
  std::vector<std::unique_ptr<BlockBuffer>> owned_blocks_;
};

}  // namespace tidemark
