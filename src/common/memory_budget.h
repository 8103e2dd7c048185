// The division of --memory-limit, which covers a node with its workers. See
// journal/decisions/memory-budget.md.
//
//   limit = reserve + replicas + snapshot copies + etcd member + pool
//
// The reserve is for the kernel's tables and socket buffers, and for the windows of transfers. The
// replicas follow the mapped size. The workers' pages, twins and diffs and the node's page cache
// share the pool on demand (see MemoryLedger). Whatever else the node measures, such as
// its logs and queues and the program's private memory, displaces clean pages from the pool.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

namespace tidemark {

// A replay keeps copies of unchanged pages in this fraction of its worker's share.
inline constexpr uint64_t kReplayCopyDivisor = 4;

// What the busiest node holds.
struct ShardLoad {
  uint64_t rank_count = 0;
  // The primaries and the backups.
  uint64_t shard_count = 0;
};

// What one node holds now, and at most after the failure of another machine.
struct PlacedLoad {
  ShardLoad current;
  ShardLoad after_failure;
};

// The memory that shards and ranks take on one node.
struct LoadCost {
  // What the node has for them.
  uint64_t available_bytes = 0;
  uint64_t shard_bytes = 0;
  uint64_t rank_bytes = 0;

  uint64_t get_missing_bytes(const ShardLoad& load) const {
    const uint64_t required_bytes = load.shard_count * shard_bytes + load.rank_count * rank_bytes;
    return std::max(required_bytes, available_bytes) - available_bytes;
  }
};

struct JobShape {
  uint64_t mapped_bytes = 0;
  uint64_t worker_count = 1;
  uint64_t replica_count = 1;
  // The nodes that hold shards, and how many of them the failure of one machine removes.
  uint64_t node_count = 1;
  uint64_t nodes_per_machine = 1;
  bool has_snapshots = false;
  // What a rank's uncommitted data has repeatedly taken. It is large if ranks share their pages.
  uint64_t measured_rank_bytes = 0;
  // Each node of a job on several hosts may have to run a member of the managed etcd.
  bool has_several_hosts = false;
  // Whether backups run audits and rebuilds, for replication by replay.
  bool has_detached_replays = false;
  // The ranks that write to a page between two commits, on average.
  uint64_t writers_per_page = 1;
  // It replaces the estimates for nodes with equal numbers of ranks.
  std::optional<PlacedLoad> placed_load;
  // Whether ranks and replays have a private copy of their part, in the windows of tiled arrays.
  bool has_windows = false;

  uint64_t get_shard_bytes() const { return (mapped_bytes + worker_count - 1) / worker_count; }
  uint64_t get_window_bytes() const { return has_windows ? get_shard_bytes() : 0; }
  // The pages that a rank writes to between two commits.
  uint64_t get_written_bytes() const { return get_shard_bytes() * writers_per_page; }
  // The pool that a rank needs to rewrite its shard in one interval with diffs that do not
  // compress: the pages, and the diffs at each replica.
  uint64_t get_rewrite_bytes() const {
    return std::max(get_shard_bytes() * (1 + replica_count), measured_rank_bytes);
  }
  ShardLoad get_load() const;
  ShardLoad get_load_after_failure() const;
};

struct RecoveryForecast {
  // The replicas and one copy of the ranks' own pages exceed the limit, whatever the diffs' size.
  bool is_exceeded_without_diffs = false;
  // Empty if the job fits after the failure of one machine, whichever equal parts of the regions
  // its ranks write, with JobShape::writers_per_page.
  std::string description;
};

class MemoryBudget {
 public:
  explicit MemoryBudget(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  uint64_t get_limit_bytes() const { return limit_bytes_; }
  // The limit without the reserve.
  uint64_t get_usable_bytes() const;
  // The part of the reserve that covers measured memory. The rest absorbs the delay of evictions.
  uint64_t get_process_reserve_bytes() const;
  uint64_t get_max_replica_bytes() const;
  uint64_t get_max_snapshot_bytes() const;
  uint64_t get_etcd_bytes(const JobShape& job) const;
  // The bound of each log of the diffs between two barriers.
  uint64_t get_max_diff_log_bytes() const;
  uint64_t get_max_notice_count() const;

  // The pool of a node of `job` that runs `rank_count` ranks and holds `replica_bytes`.
  uint64_t get_pool_bytes(const JobShape& job, uint64_t rank_count, uint64_t replica_bytes) const;
  // The part of `pool_bytes` that clean pages leave free for the replicas and ranks that the node
  // takes over in a failure. It does not displace what the node's own ranks need.
  uint64_t get_recovery_bytes(const JobShape& job, uint64_t pool_bytes) const;
  // What a rank needs from its start until it is live and has rewritten its shard.
  uint64_t get_restart_bytes(const JobShape& job) const;
  // What the audits or rebuilds of `backup_count` ranks need at once.
  uint64_t get_detached_replay_bytes(const JobShape& job, uint64_t backup_count) const;
  // A worker's typical part of the pool, from which it derives the sizes of its windows.
  uint64_t get_worker_share_bytes(uint64_t rank_count) const;
  // How far migration may grow a shard beyond its initial size.
  uint64_t get_max_shard_growth_bytes(const JobShape& job) const;

  // Whether the job fits after the failure of one machine if each rank needs
  // JobShape::get_rewrite_bytes() and `private_bytes`.
  bool fits_expected_use(const JobShape& job, uint64_t private_bytes = 0) const;
  // `failed_unit` is what the description calls the machine.
  RecoveryForecast forecast_recovery(const JobShape& job,
                                     const std::string& failed_unit = "one machine") const;
  // The highest JobShape::writers_per_page, up to the number of workers, for which the forecast has
  // no description. It is 0 if there is none.
  uint64_t find_max_writers_per_page(JobShape job) const;

 private:
  using Requirement = uint64_t (MemoryBudget::*)(const JobShape&) const;

  static uint64_t find_sufficient_limit_mib(const JobShape& job, Requirement requirement);
  // These three return the memory beside the reserve that the busiest node needs after a failure.
  uint64_t get_min_required_bytes(const JobShape& job) const;
  uint64_t get_max_required_bytes(const JobShape& job) const;
  uint64_t get_required_bytes(const JobShape& job, uint64_t bytes_per_rank) const;
  uint64_t get_replay_bytes(const JobShape& job) const;
  uint64_t get_snapshot_bytes(const JobShape& job, uint64_t rank_count) const;

  uint64_t limit_bytes_;
};

constexpr uint64_t subtract_saturating(uint64_t minuend, uint64_t subtrahend) {
  return minuend > subtrahend ? minuend - subtrahend : 0;
}

}  // namespace tidemark
