// Keeps an eviction from discarding the last copy of a shard (P1, I5).
//
// A swap cannot be withdrawn, and the store may execute it at any later time. An eviction that was
// planned in an epoch that acknowledges commits could therefore lose data to a single crash:
//
// 1. Node A suspects node B, and submits a swap that evicts it. The store delays the swap.
// 2. B answers again, and commits are acknowledged with copies on A and B.
// 3. A crashes, the store executes the swap, and B discards the last copy.
//
// Two rules exclude this, whatever the delay and the suspicion:
//
// - A node with in-sync replicas is evicted only from an epoch that acknowledges nothing. Any other
//   epoch is first succeeded by a *suspension*, which keeps every copy and is harmless when late.
//   Commits resume only through a further swap, which makes every delayed eviction fail.
// - Each shard of an evicted node keeps an in-sync replica on a node that has *confirmed* that
//   epoch, by a message sent in it. A node that crashed in an earlier epoch never does. That
//   node also confirms that the evicted node's lease has expired (lease.h).
#pragma once

#include <set>

#include "membership/planning/planner.h"

namespace tidemark {

// Whether `current` must be succeeded by plan_suspension() before `evicted_nodes` are evicted.
bool needs_suspension(const Configuration& current, const std::vector<NodeId>& evicted_nodes);

// A degraded epoch with the members and in-sync replicas of `current`. It ends with
// plan_completed_copies() if all members take part in its recovery.
Configuration plan_suspension(const JobLayout& layout, const Configuration& current);

// The nodes whose confirmation the eviction still awaits: the remaining in-sync replicas of each
// shard that would lose a copy and keep none on `confirmed_nodes`.
std::vector<NodeId> find_unconfirmed_survivors(const Configuration& current,
                                               const std::vector<NodeId>& evicted_nodes,
                                               const std::set<NodeId>& confirmed_nodes);

}  // namespace tidemark
