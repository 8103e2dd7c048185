// The diffs of an interval, in which later stages supersede the records of earlier ones.
#pragma once

#include <span>

#include "diff/block_diff.h"
#include "protocol/types/chunk_directory.h"
#include "protocol/types/home_map.h"
#include "protocol/types/statistics.h"
#include "protocol/types/worker_messages.h"

namespace tidemark {

// Removes `pages` from `diff`. At most half of the records that stay in diff.bytes are superseded.
void supersede_pages(BlockDiff& diff, PageMask pages);

// A diff that supersedes those that their interval had for `compared_pages`.
struct StagedDiff {
  PageMask compared_pages = 0;
  HomeDiff diff;
  PageSet get_compared_pages() const { return {diff.diff.block, compared_pages}; }
  TIDEMARK_FIELDS(compared_pages, diff)
};

struct RetainedDiff : HomeDiff {
  explicit RetainedDiff(HomeDiff home_diff)
      : HomeDiff(std::move(home_diff)), footprint(get_footprint(diff)) {}
  // Spares the replica a cache miss in `diff.bytes` for each diff of a neighbouring writer.
  DiffFootprint footprint;
  // The sweeps that the diff has survived.
  unsigned sweep_count = 0;
};

// Diffs with disjoint pages, in block order. Any change invalidates references and iterators.
class DiffSet {
 public:
  using Entry = std::pair<BlockId, RetainedDiff>;

  // A DiffSet is a range of entries.
  template <class Value>
  class Iterator {
   public:
    Iterator(const DiffSet& set, size_t slot_index) : set_(&set), slot_index_(slot_index) {}
    Value& operator*() const { return get_entries()[entry_index_]; }
    Value* operator->() const { return &**this; }
    Iterator& operator++() {
      if (++entry_index_ == get_entries().size()) *this = {*set_, slot_index_ + 1};
      return *this;
    }
    bool operator==(const Iterator&) const = default;

   private:
    std::vector<Entry>& get_entries() const { return set_->chunks_.get_slots()[slot_index_].chunk; }

    const DiffSet* set_;
    size_t slot_index_;
    size_t entry_index_ = 0;
  };
  Iterator<Entry> begin() { return {*this, 0}; }
  Iterator<Entry> end() { return {*this, chunks_.get_slots().size()}; }
  Iterator<const Entry> begin() const { return {*this, 0}; }
  Iterator<const Entry> end() const { return {*this, chunks_.get_slots().size()}; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  std::span<Entry> get_block_diffs(BlockId block) { return find_entries(block); }
  std::span<const Entry> get_block_diffs(BlockId block) const { return find_entries(block); }

  const RetainedDiff& add_diff(HomeDiff diff);
  // Removes the diffs of `block` that have no pages.
  void remove_empty_diffs(BlockId block);
  void remove_block(BlockId block);
  // Removes and returns the diffs for `homes`.
  std::vector<RetainedDiff> take_diffs(const std::vector<ShardId>& homes);

  // The bytes that were superseded since the last sweep, and those that it left in shared buffers.
  size_t superseded_size = 0;
  size_t uncopied_size = 0;

 private:
  std::span<Entry> find_entries(BlockId block) const;

  // No chunk is empty.
  ChunkDirectory<std::vector<Entry>> chunks_;
  size_t size_ = 0;
};

// `page_sets` names each block once, in ascending order.
PageMask find_pages(const std::vector<PageSet>& page_sets, BlockId block);
// Adds `added` to such a list.
void merge_page_sets(std::vector<PageSet>& page_sets, const std::vector<PageSet>& added);
PageMask get_diff_pages(const DiffSet& diffs, BlockId block);
void supersede_pages(DiffSet& diffs, PageSet pages);
// Removes the pages of `later` from the waiting stages of its block, whose memory would otherwise
// grow (I6).
void supersede_requests(std::vector<StageRequest>& requests, const StageRequest& later);
// A diff keeps its whole arena segment or receive buffer allocated, which may otherwise hold only
// superseded diffs of any set. Call this periodically with all sets of a node: it copies the diffs
// that outlive the superseded ones into allocations of their own (I6).
void sweep_diffs(const std::vector<DiffSet*>& sets);
void add_staged_diff(DiffSet& diffs, const StagedDiff& staged);

// Counts the diffs of an open interval.
void add_staging_statistics(const DiffSet& diffs, ProtocolStatistics& statistics);

}  // namespace tidemark
