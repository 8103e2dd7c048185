#pragma once

#include "membership/planning/topology.h"

namespace tidemark {

// Returns a balanced primary for each shard of `current`, whose entries may be empty. The ranks
// form contiguous groups, one per active node. A group stays whole on the node that runs most of
// it, or else goes to a node without a group, or else is spread. A balanced placement is returned
// unchanged.
std::vector<NodeId> place_ranks(const Topology& topology, const ShardNodes& current);

}  // namespace tidemark
