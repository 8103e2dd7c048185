// The decisions of a node about its memory, as pure functions of its measurements.
#pragma once

#include <optional>
#include <string>

#include "channel/memory_ledger.h"
#include "common/identifiers.h"
#include "common/memory_budget.h"

namespace tidemark {

struct MemoryState {
  NodeId node{};
  JobShape shape;
  // The shards of this node.
  ShardLoad load;
  // Whether the configuration has replicas that are still being copied.
  bool is_transitional = false;
  // The sum of the ledger's accounts.
  MemoryUsage usage;
  // The node's memory file without the cache: replicas, saved twins and their tables. With a heap,
  // it is at least the replicas' pages, including the unsent ones that the file lacks.
  uint64_t stored_bytes = 0;
  // The node's anonymous memory, and the part of it that is allocated. The latter is 0 unless
  // is_allocated_heap_relevant().
  uint64_t resident_heap_bytes = 0;
  uint64_t allocated_heap_bytes = 0;
  // The memory of the node's descendant processes that no account covers.
  uint64_t untracked_child_bytes = 0;
  // The lowest of the recent values of that, which lacks short-lived processes.
  uint64_t lasting_child_bytes = 0;
  // Whether the node audits OpenMP regions: those of its own ranks, and then those that it backs
  // up.
  bool has_region_audits = false;
  // The pool that would use up the machine's available memory.
  uint64_t available_pool_bytes = UINT64_MAX;
};

struct MemoryDecision {
  PoolLimits limits;
  // Whether the node's heap is worth trimming if the pool is full.
  bool is_heap_trimmable = false;
  // The reason to end the job, if the replicas or the uncommitted data exceed the budget.
  std::optional<std::string> failure_reason;
  // Whether that is so, or will be once the replicas are complete and the ranks repeat their use.
  bool is_overload_expected = false;
};

MemoryDecision decide_memory_limits(const MemoryBudget& budget, const MemoryState& state);

// Whether MemoryState::allocated_heap_bytes, which is slow to measure, can change the decision.
bool is_allocated_heap_relevant(const MemoryBudget& budget, const MemoryState& state);

// Returns the next JobShape::mapped_bytes. The regions have `total_bytes`, of which `charged_bytes`
// count whether they are written or not.
uint64_t estimate_mapped_bytes(const MemoryState& state, uint64_t charged_bytes,
                               uint64_t total_bytes, bool is_running);

// Returns a warning if the job, with the use that it is expected or measured to have, does not fit
// after a failure. What follows from the regions alone is reported only if `is_root`.
std::optional<std::string> describe_recovery_risk(const MemoryBudget& budget,
                                                  const MemoryState& state, bool is_root);

}  // namespace tidemark
