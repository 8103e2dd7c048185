#pragma once

#include "membership/planning/topology.h"

namespace tidemark {

// A node spreads its shards over at most this many backup nodes, unless balance requires more.
inline constexpr size_t kMaxBackupPeerCount = 8;

// Returns `topology.get_copy_count()` nodes on distinct machines for each shard, beginning with
// its entry in `primaries`. Keeps the replicas of `current` where possible. With `can_rebalance`,
// backups are evened out whenever an empty node receives ranks.
ShardNodes place_backups(const Topology& topology, const ShardNodes& current,
                         const std::vector<NodeId>& primaries, bool can_rebalance);

}  // namespace tidemark
