#pragma once

#include "membership/planning/planner.h"

namespace tidemark {

// Returns JobShape::placed_load of `node`, which has at least one rank and one shard, or nothing if
// the layout gives all nodes the same number of ranks.
std::optional<PlacedLoad> forecast_placed_load(const JobLayout& layout,
                                               const Configuration& configuration, NodeId node);

}  // namespace tidemark
