#pragma once

#include <array>
#include <chrono>

#include "node/memory/memory_policy.h"
#include "node/options/node_options.h"
#include "protocol/engine/node_protocol.h"

namespace tidemark {

// The shape of a job that has all its nodes and no region yet.
JobShape get_initial_shape(const JobLayout& layout, bool has_snapshots);

// Measures a running node for the functions of memory_policy.h, and applies their decisions to the
// ledger, the page cache and the heap.
class MemoryController {
 public:
  // `memory_descriptor` is the file of the node's NodeMemory. All arguments outlive the object.
  MemoryController(const NodeOptions& options, int memory_descriptor, NodeProtocol& protocol);

  void handle_configuration(const Configuration& configuration);
  // `first_limit_bytes` is the limit of the node that has formed the job. A node with less memory
  // reports its own forecast.
  void compare_limit(uint64_t first_limit_bytes);
  // Call before the worker starts, and after it has ended.
  void add_worker(Rank rank);
  void remove_worker(Rank rank) { ledger_.close_account(rank); }
  // Precedes each CommitAuditRequest.
  void reserve_audit_memory();

  // Call these for each commit and each grant. The second warns once if the reductions of a barrier
  // would not fit after a failure.
  void record_contributions(const Contributions& contributions) {
    max_contribution_bytes_ =
        std::max<uint64_t>(max_contribution_bytes_, contributions.reductions.count_bytes());
  }
  void record_results(const BarrierResults& results);

  // Call after each batch of events. Returns the reason to end the job if the replicas or the
  // uncommitted data exceed the budget.
  [[nodiscard]] std::optional<std::string> update_limits();

  // Follows update_limits(). Returns once why the node cannot hold the epoch's replicas, if
  // the job can do without them. The caller must then receive no more of them.
  [[nodiscard]] std::optional<std::string> take_copy_refusal() {
    return std::exchange(copy_refusal_, std::nullopt);
  }

  // Whether the workers need more than the pool, which makes one of them fail.
  bool is_pool_exceeded() const {
    return ledger_.get_total_usage().required_bytes > ledger_.get_limits().hard_bytes;
  }

  // What the pool has free without evictions, and beside the memory for a recovery.
  uint64_t get_spare_bytes() const {
    return subtract_saturating(ledger_.get_limits().soft_bytes, state_.usage.used_bytes);
  }

  // Whether the diffs that wait for a background thread take too much of the pool. They occupy the
  // node's heap and the workers' arenas, and no account covers them.
  bool is_diff_backlog_excessive() const;

  // What this node's shards and ranks take, with the programs' private memory.
  LoadCost get_load_cost() const;
  const ShardLoad& get_load() const { return state_.load; }

  bool is_sample_due() const { return Clock::now() >= next_sample_time_; }
  // Whether this process should free the page tables of its memory files.
  bool has_excess_page_tables() const;
  // Measures the node with all its descendant processes, and returns their bytes.
  uint64_t sample_memory();

 private:
  using Clock = std::chrono::steady_clock;

  enum class CopyState : uint8_t {
    // The node has no joining replicas that it may refuse.
    required,
    refusable,
    refused,
    // The recovery of a later epoch frees the refused replicas.
    discarding,
  };

  void measure_node();
  // Keeps joining replicas that the node may refuse from failing its workers or the job.
  void refuse_excess_copies(MemoryDecision& decision);
  MemoryDecision publish_limits();
  void measure_ranks();
  void warn_if_recovery_is_at_risk();
  void warn_if_evictions_persist();
  uint64_t get_cache_bytes() const { return protocol_.get_cached_page_count() * kPageSize; }

  const NodeOptions& options_;
  int memory_descriptor_;
  NodeProtocol& protocol_;
  MemoryBudget budget_;
  MemoryLedger ledger_;
  MemoryState state_;
  bool is_root_ = false;
  bool has_low_limit_ = false;
  // Whether the node asks for its eviction if its replicas do not fit, and whether it has asked in
  // this epoch.
  bool can_leave_ = false;
  bool is_leaving_ = false;
  CopyState copy_state_ = CopyState::required;
  // PoolLimits::hard_bytes before the refusable replicas.
  uint64_t earlier_hard_bytes_ = 0;
  std::optional<std::string> copy_refusal_;
  // The placement of the last epoch with refusable copies, and the last one that the node has
  // refused since a shard has been lacking a copy.
  std::vector<ShardPlacement> refusable_shards_;
  std::vector<ShardPlacement> refused_shards_;
  // The latest samples of MemoryState::untracked_child_bytes.
  std::array<uint64_t, 8> child_samples_{};
  size_t sample_count_ = 0;
  uint64_t barrier_count_ = 0;
  // The highest uncommitted bytes per rank between two barriers, in ascending order. The lowest of
  // them counts, so that an initialization by one rank does not.
  std::array<uint64_t, 3> peak_rank_bytes_{};
  // The mapped size at the last warning about a recovery.
  uint64_t warned_bytes_ = 0;
  // The mapped size at the last search for a tiling.
  uint64_t searched_bytes_ = 0;
  // That of the largest commit since the last barrier with results.
  uint64_t max_contribution_bytes_ = 0;
  bool has_warned_of_reductions_ = false;
  unsigned evicting_barrier_count_ = 0;
  unsigned exceeding_sample_count_ = 0;

  // The part of MemoryState::stored_bytes whose diffs have not reached the file.
  uint64_t backlog_bytes_ = 0;
  // The replicas' pages at their last count, or 0 without a heap.
  uint64_t counted_bytes_ = 0;

  Clock::time_point forecast_time_;
  Clock::time_point next_update_time_;
  Clock::time_point next_sample_time_;
  Clock::time_point next_trim_time_;
  Clock::time_point next_count_time_;
};

}  // namespace tidemark
