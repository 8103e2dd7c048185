#pragma once

#include "protocol/replication/replica_set.h"

namespace tidemark {

// Adds `part` to `total`, the contributions to one barrier in this node's subtree. Discards the
// arrays of `total` if the node and its workers have no memory for them and their results.
void merge_within_memory_limit(Contributions& total, const Contributions& part,
                               const NodeEnvironment& node, const ReplicaSet& replicas);

}  // namespace tidemark
