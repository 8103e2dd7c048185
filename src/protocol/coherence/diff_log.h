#pragma once

#include <vector>

#include "diff/block_diff.h"
#include "protocol/types/block_map.h"
#include "protocol/types/page_values.h"
#include "protocol/types/protocol_options.h"

namespace tidemark {

// Whether `logged_count` of an interval's `diff_count` diffs may share their bytes in a DiffLog.
constexpr bool is_bulk_share(size_t logged_count, size_t diff_count) {
  constexpr size_t kMinCount = 256;
  return logged_count >= kMinCount && 2 * logged_count >= diff_count;
}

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
    DiffFootprint footprint;
    // The index of the block's next entry.
    uint32_t next_index = kNoIndex;
  };
  // The entries of one block. Any change of the log invalidates it.
  class EntryList {
   public:
    EntryList(const std::vector<Entry>& entries, uint32_t index)
        : entries_(&entries), index_(index) {}
    bool empty() const { return index_ == kNoIndex; }
    // The list is its own iterator.
    EntryList begin() const { return *this; }
    EntryList end() const { return {*entries_, kNoIndex}; }
    const Entry& operator*() const { return (*entries_)[index_]; }
    const Entry* operator->() const { return &**this; }
    void operator++() { index_ = (**this).next_index; }
    bool operator==(const EntryList&) const = default;

   private:
    const std::vector<Entry>* entries_;
    uint32_t index_;
  };

  explicit DiffLog(const ProtocolOptions& options) : options_(options) {}

  // Keeps the records of entry.diff.pages, and returns the subset of these pages that is dropped.
  // Shared bytes keep a receive buffer or a segment of a worker's arena in use, so it copies them
  // unless `may_share_bytes`: most diffs of that buffer are logged too.
  PageMask add_entry(Entry entry, bool may_share_bytes = false);
  // For pages that have changed without a diff.
  void drop_pages(PageSet pages) {
    if (pages.pages != 0) drop_pages(blocks_[pages.block], pages.pages);
  }
  EntryList get_entries(BlockId block) const;
  PageMask get_dropped_pages(BlockId block) const;
  void clear_entries();

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;
  struct BlockLog {
    uint32_t first_index = kNoIndex;
    uint32_t last_index = kNoIndex;
    PageMask dropped_pages = 0;
    PageValues<uint32_t> page_sizes;
  };

  void link_entry(BlockLog& log, Entry entry);
  void drop_pages(BlockLog& log, PageMask pages);

  const ProtocolOptions& options_;
  // In the order of their arrival, in which an interval's diffs are adjacent.
  std::vector<Entry> entries_;
  BlockMap<BlockLog> blocks_;
  size_t size_bytes_ = 0;
};

}  // namespace tidemark
