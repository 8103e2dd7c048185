#pragma once

#include <array>
#include <span>
#include <unordered_map>
#include <vector>

#include "diff/block_diff.h"
#include "protocol/types/protocol_options.h"

namespace tidemark {

// Committed diffs since the last barrier, in version order.
//
// A page is *dropped* from the log until the next barrier when its records exceed
// options.max_logged_page_size, or when the log is as large as the cache may be (I6).
class DiffLog {
 public:
  struct Entry {
    uint64_t version = 0;
    NodeId origin{};
    BlockDiff diff;
  };

  explicit DiffLog(const ProtocolOptions& options) : options_(options) {}

  // Copies the records of entry.diff.pages. Returns the subset of these pages that is dropped.
  PageMask add_entry(Entry entry);
  // For pages that have changed without a diff.
  void drop_pages(PageSet pages) {
    if (pages.pages != 0) drop_pages(blocks_[pages.block], pages.pages);
  }
  std::span<const Entry> get_entries(BlockId block) const;
  PageMask get_dropped_pages(BlockId block) const;
  void clear_entries();

 private:
  struct BlockLog {
    std::vector<Entry> entries;
    PageMask dropped_pages = 0;
    std::array<uint32_t, kPagesPerBlock> page_sizes{};
  };

  void drop_pages(BlockLog& log, PageMask pages);

  const ProtocolOptions& options_;
  std::unordered_map<BlockId, BlockLog> blocks_;
  size_t size_bytes_ = 0;
};

}  // namespace tidemark
