#pragma once

#include <span>

#include "protocol/placement/messages.h"

namespace tidemark {

struct FirstMoves {
  HomeTable written_pages;
  // Unwritten pages that lie between those. They move only while their new homes have room to
  // spare.
  HomeTable gaps;
};

// The moves that follow from the first bulk writes of a job with `worker_count` ranks.
//
// Pages move to their first writers, except to a rank that initializes the data for the others. A
// short gap of unwritten pages, such as the dry end of a row, follows the page before it. The
// arrays of one grid have one size and one partition, so a region that nobody has written takes the
// homes of a region of its size, or for a tiled array of nearly that size. Those two copy nothing,
// and later writes correct a wrong guess.
FirstMoves plan_first_moves(const HomeMap& map, uint32_t worker_count,
                            const FirstWritersReply& first_writes);

// Removes a region's moves to a shard if they would take most of its `page_limits`, and are several
// times an equal part of that region. Such a part is usually a constant field on dry land, and
// would keep the pages that each step writes from moving. Later proposals may still move it.
void remove_oversized_moves(const HomeMap& map, std::span<const uint64_t> page_limits,
                            FirstMoves& moves);

}  // namespace tidemark
