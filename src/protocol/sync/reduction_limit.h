#pragma once

#include "protocol/replication/replica_set.h"

namespace tidemark {

// The memory that a node and its workers need for the reductions of their barriers. `stored_bytes`
// are the contributions to one barrier in all of its replicas.
uint64_t estimate_reduction_bytes(uint64_t result_bytes, uint64_t stored_bytes,
                                  uint64_t rank_count);

// Adds `part` to `total`, the contributions to `barrier_number` in this node's subtree. Discards
// the arrays of `total` if the node and its workers have no memory for them and their results.
// The node's ranks count only in the first epoch. A later one can give it other ranks and a larger
// subtree, so the bound is then the part that the first root has checked whatever its ranks were.
void merge_within_memory_limit(Contributions& total, const Contributions& part,
                               uint64_t barrier_number, const NodeEnvironment& node,
                               const ReplicaSet& replicas);

}  // namespace tidemark
