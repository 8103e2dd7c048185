#include "node/memory/memory_policy.h"

#include <fmt/format.h>

namespace tidemark {
namespace {

// Clean pages keep this fraction of the pool whatever is measured, so that the job makes progress.
constexpr uint64_t kMinSoftPoolDivisor = 8;
// The node tolerates uncommitted data beyond the pool up to this fraction of the limit, so that a
// running worker reports the error first.
constexpr uint64_t kPoolToleranceDivisor = 16;

// The part of the node's heap that the accounts and the process reserve cover.
uint64_t get_covered_heap_bytes(const MemoryBudget& budget, const MemoryState& state) {
  return state.usage.mirrored_bytes + budget.get_process_reserve_bytes();
}

// The part of MemoryState::untracked_child_bytes that the pool does not already exclude.
uint64_t get_private_bytes(const MemoryBudget& budget, const MemoryState& state) {
  return subtract_saturating(state.untracked_child_bytes, budget.get_etcd_bytes(state.shape));
}

uint64_t estimate_audit_bytes(const MemoryBudget& budget, const MemoryState& state) {
  const uint64_t rank_count = state.load.rank_count;
  const uint64_t backup_count = state.load.shard_count - rank_count;
  if (!state.has_region_audits) return budget.get_detached_replay_bytes(state.shape, backup_count);
  // Programs with OpenMP often have large private arrays, which each audit copies.
  const uint64_t audit_count = std::max(rank_count, backup_count);
  return budget.get_detached_replay_bytes(state.shape, audit_count) +
         audit_count * (get_private_bytes(budget, state) / std::max<uint64_t>(rank_count, 1));
}

// The replicas may take the smallest pool too, unless the node and its workers already occupy it.
std::optional<std::string> check_replica_size(const MemoryBudget& budget,
                                              const MemoryState& state) {
  const uint64_t reserve_bytes = budget.get_process_reserve_bytes();
  const uint64_t occupied_bytes = subtract_saturating(state.resident_heap_bytes, reserve_bytes) +
                                  subtract_saturating(state.untracked_child_bytes, reserve_bytes) +
                                  state.usage.required_bytes;
  // The replicas grow by whole huge pages until the next update.
  const uint64_t growth_bytes = reserve_bytes / 2;
  if (state.stored_bytes <= budget.get_max_replica_bytes() ||
      state.stored_bytes + occupied_bytes + growth_bytes <= budget.get_usable_bytes()) {
    return std::nullopt;
  }
  return fmt::format(
      "the replicas of {} shards take {} bytes on node {}, which leaves nothing for its workers "
      "within the memory limit of {} bytes (--memory-limit, or the cgroup or physical memory)",
      state.load.shard_count, state.stored_bytes, to_index(state.node), budget.get_limit_bytes());
}

// The ranks that a node takes over bring their private memory. Audits would count as such.
std::optional<std::string> describe_private_memory_risk(const MemoryBudget& budget,
                                                        const MemoryState& state) {
  const JobShape& shape = state.shape;
  const uint64_t later_rank_count = shape.get_load_after_failure().rank_count;
  if (state.load.rank_count == 0 || later_rank_count <= state.load.rank_count ||
      shape.has_detached_replays) {
    return std::nullopt;
  }
  const uint64_t rank_bytes = subtract_saturating(
      subtract_saturating(state.lasting_child_bytes,
                          budget.get_etcd_bytes(shape) + budget.get_process_reserve_bytes()) /
          state.load.rank_count,
      shape.get_window_bytes());
  if (budget.fits_expected_use(shape, rank_bytes)) return std::nullopt;
  return fmt::format(
      "each rank of node {} has {} MiB of private memory, so {} ranks may not fit after the "
      "failure "
      "of one machine: its limit is {} MiB (--memory-limit, or the cgroup or physical memory)",
      to_index(state.node), rank_bytes >> 20, later_rank_count, budget.get_limit_bytes() >> 20);
}

// A worker that waits in a commit does not notice that the pool shrinks.
std::optional<std::string> check_uncommitted_size(const MemoryBudget& budget,
                                                  const MemoryState& state, uint64_t hard_bytes) {
  if (state.usage.required_bytes <= hard_bytes + budget.get_limit_bytes() / kPoolToleranceDivisor)
    return std::nullopt;
  return fmt::format(
      "the uncommitted pages, twins and diffs of the workers of node {} need {} bytes, which "
      "exceeds the {} bytes that its replicas and queued diffs leave: raise --memory-limit, add "
      "nodes, or release a lock or wait at a barrier more often",
      to_index(state.node), state.usage.required_bytes, hard_bytes);
}

}  // namespace

MemoryDecision decide_memory_limits(const MemoryBudget& budget, const MemoryState& state) {
  const JobShape& shape = state.shape;
  const uint64_t rank_count = state.load.rank_count;
  const uint64_t replica_bytes =
      std::max(state.stored_bytes, state.load.shard_count * shape.get_shard_bytes());
  const uint64_t pool_bytes = budget.get_pool_bytes(shape, rank_count, replica_bytes);
  // During a recovery, a node holds the diffs of more ranks than its own workers are charged for.
  const uint64_t excess_heap_bytes =
      subtract_saturating(std::min(state.resident_heap_bytes, state.allocated_heap_bytes),
                          get_covered_heap_bytes(budget, state));
  const uint64_t hard_bytes =
      budget.get_pool_bytes(shape, rank_count, replica_bytes + excess_heap_bytes);

  // During a recovery, `state.load` includes what the reserved memory was for.
  const uint64_t recovery_bytes =
      state.is_transitional ? 0 : budget.get_recovery_bytes(shape, pool_bytes);
  // An audit or a rebuild grows faster than the node samples it and the workers evict.
  const uint64_t replay_bytes = std::min(
      estimate_audit_bytes(budget, state),
      subtract_saturating(pool_bytes, recovery_bytes + rank_count * shape.get_rewrite_bytes()));
  const uint64_t untracked_heap_bytes =
      subtract_saturating(state.resident_heap_bytes, state.usage.mirrored_bytes);
  const uint64_t soft_bytes =
      std::min(subtract_saturating(pool_bytes + budget.get_process_reserve_bytes(),
                                   recovery_bytes + replay_bytes + untracked_heap_bytes +
                                       get_private_bytes(budget, state)),
               state.available_pool_bytes);
  const uint64_t min_soft_bytes = pool_bytes / kMinSoftPoolDivisor;

  // The diffs that a node holds for others rarely exceed the replicas to which they apply.
  const PoolLimits limits{hard_bytes, std::max(soft_bytes, min_soft_bytes), shape.replica_count - 1,
                          replica_bytes / std::max<uint64_t>(rank_count, 1)};
  std::optional<std::string> reason = check_replica_size(budget, state);
  const bool is_overload_expected =
      reason || replica_bytes > budget.get_max_replica_bytes() ||
      std::max(state.usage.required_bytes, rank_count * shape.measured_rank_bytes) > hard_bytes;
  return {limits, untracked_heap_bytes > min_soft_bytes,
          reason ? std::move(reason) : check_uncommitted_size(budget, state, hard_bytes),
          is_overload_expected};
}

bool is_allocated_heap_relevant(const MemoryBudget& budget, const MemoryState& state) {
  return state.resident_heap_bytes > get_covered_heap_bytes(budget, state);
}

uint64_t estimate_mapped_bytes(const MemoryState& state, uint64_t charged_bytes,
                               uint64_t total_bytes, bool is_running) {
  // This node's shards stand for all in the estimate of how much of the heap is in use.
  const uint64_t mapped_bytes = std::clamp(
      state.stored_bytes * state.shape.worker_count / std::max<uint64_t>(state.load.shard_count, 1),
      charged_bytes, total_bytes);
  // The home map of a new epoch starts empty, but the pool must exclude the arriving replicas.
  if (is_running && !state.is_transitional) return mapped_bytes;
  return std::max(mapped_bytes, state.shape.mapped_bytes);
}

std::optional<std::string> describe_recovery_risk(const MemoryBudget& budget,
                                                  const MemoryState& state, bool is_root) {
  if (budget.fits_expected_use(state.shape)) return describe_private_memory_risk(budget, state);
  std::string description = budget.forecast_recovery(state.shape).description;
  JobShape unmeasured_shape = state.shape;
  unmeasured_shape.measured_rank_bytes = 0;
  if (!budget.fits_expected_use(unmeasured_shape))
    return is_root ? std::optional(std::move(description)) : std::nullopt;
  return fmt::format(
      "each rank of node {} takes {} MiB for uncommitted pages, twins and diffs, so {}",
      to_index(state.node), state.shape.measured_rank_bytes >> 20, description);
}

}  // namespace tidemark
