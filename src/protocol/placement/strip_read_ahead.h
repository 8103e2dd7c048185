#pragma once

#include "protocol/types/home_map.h"
#include "protocol/types/worker_messages.h"

namespace tidemark {

// If the rank needs a page of its own part of a region with Region::part_pages, removes the pages
// that `request` only reads ahead beyond that part and its halo. Their owners would have to send
// diffs of them.
FetchRequest limit_read_ahead(const HomeMap& map, Rank rank, FetchRequest request);

}  // namespace tidemark
