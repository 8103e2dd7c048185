// The diffs of an interval, in which later stages supersede the records of earlier ones.
#pragma once

#include <deque>
#include <map>

#include "diff/block_diff.h"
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
  RetainedDiff(HomeDiff home_diff) : HomeDiff(std::move(home_diff)) {}  // NOLINT(*-explicit-*)
  // The sweeps that the diff has survived.
  unsigned sweep_count = 0;
};

// Diffs with disjoint pages.
struct DiffSet : std::multimap<BlockId, RetainedDiff> {
  // The bytes that were superseded since the last sweep, and those that it left in shared buffers.
  size_t superseded_size = 0;
  size_t uncopied_size = 0;
};

// The diffs of `block` in a DiffSet.
template <class Set>
auto get_block_diffs(Set& diffs, BlockId block) {
  struct Range {
    auto begin() const { return bounds.first; }
    auto end() const { return bounds.second; }
    decltype(diffs.equal_range(block)) bounds;
  };
  return Range{diffs.equal_range(block)};
}

// `page_sets` names each block once, in ascending order.
PageMask find_pages(const std::vector<PageSet>& page_sets, BlockId block);
PageMask get_diff_pages(const DiffSet& diffs, BlockId block);
void supersede_pages(DiffSet& diffs, PageSet pages);
// Removes the pages of `later` from the waiting stages, whose memory would otherwise grow (I6).
void supersede_requests(std::deque<WorkerRequest>& requests, const StageRequest& later);
// A diff keeps its whole arena segment or receive buffer allocated, which may otherwise hold only
// superseded diffs of any set. Call this periodically with all sets of a node: it copies the diffs
// that outlive the superseded ones into allocations of their own (I6).
void sweep_diffs(const std::vector<DiffSet*>& sets);
void add_staged_diff(DiffSet& diffs, const StagedDiff& staged);

// Counts the diffs of an open interval.
void add_staging_statistics(const DiffSet& diffs, ProtocolStatistics& statistics);

}  // namespace tidemark
