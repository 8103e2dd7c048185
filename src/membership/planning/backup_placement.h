#pragma once

#include "membership/planning/topology.h"

namespace tidemark {

// A node spreads its shards over at most this many backup nodes, unless balance requires more.
inline constexpr size_t kMaxBackupPeerCount = 8;

// Whether no failure domain has over two thirds of `nodes`. Otherwise the few nodes outside it
// would each hold more than twice their share of the backups.
bool can_span_domains(const Topology& topology, const std::vector<NodeId>& nodes);

// Returns `topology.get_copy_count()` nodes on distinct machines for each shard, beginning with
// its entry in `primaries`. Keeps the replicas of `current` where possible. With `can_rebalance`,
// backups are evened out whenever an empty node receives ranks. Each shard spans two failure
// domains if can_span_domains() holds for the nodes that are no idle spares.
ShardNodes place_backups(const Topology& topology, const ShardNodes& current,
                         const std::vector<NodeId>& primaries, bool can_rebalance);

}  // namespace tidemark
