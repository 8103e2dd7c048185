#include "common/memory_budget.h"

#include <fmt/format.h>

#include <algorithm>

namespace tidemark {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;

// These divide the limit. The first two make up the reserve.
constexpr uint64_t kKernelDivisor = 16;
constexpr uint64_t kProcessReserveDivisor = 16;
constexpr uint64_t kMinPoolDivisor = 16;
constexpr uint64_t kSnapshotDivisor = 8;
constexpr uint64_t kEtcdDivisor = 8;
constexpr uint64_t kDiffLogDivisor = 16;
constexpr uint64_t kNoticeLogDivisor = 64;

// The windows of shard copies and migrations, and the processes' fixed tables.
constexpr uint64_t kMaxProcessReserveBytes = 24 * kMebibyte;
// A member has about 12 MiB of anonymous memory, and maps 20 MiB of its executable.
constexpr uint64_t kEtcdMemberBytes = 32 * kMebibyte;
// A worker's own tables, and its partly used arena segments and huge pages.
constexpr uint64_t kRankOverheadBytes = 8 * kMebibyte;
// The masks of a diff take up to this fraction of its pages.
constexpr uint64_t kDiffMaskDivisor = 8;
constexpr uint64_t kNoticeBytes = 192;
// A lock grant with all notices must fit into one message.
constexpr uint64_t kMaxNoticeCount = uint64_t{1} << 20;
// A node's backups are spread over at most this many nodes, which take over its ranks.
constexpr uint64_t kMaxSuccessorCount = 8;
// Without spare memory, shards still exchange this fraction of their pages in each migration.
constexpr uint64_t kMinGrowthDivisor = 16;

uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

}  // namespace

ShardLoad JobShape::get_load() const {
  if (placed_load) return placed_load->current;
  const uint64_t rank_count = divide_rounding_up(worker_count, node_count);
  return {rank_count,
          std::min(worker_count, divide_rounding_up(worker_count * replica_count, node_count))};
}

ShardLoad JobShape::get_load_after_failure() const {
  if (placed_load) return placed_load->after_failure;
  const ShardLoad load = get_load();
  if (replica_count == 1 || node_count <= nodes_per_machine) return load;
  const uint64_t survivor_count = node_count - nodes_per_machine;
  const uint64_t successor_count = std::min(survivor_count, kMaxSuccessorCount);
  const uint64_t rank_count = std::min(
      worker_count,
      load.rank_count + nodes_per_machine * divide_rounding_up(load.rank_count, successor_count));
  const uint64_t backup_count =
      divide_rounding_up(worker_count * (replica_count - 1), survivor_count);
  return {rank_count, std::min(worker_count, rank_count + backup_count)};
}

uint64_t MemoryBudget::get_process_reserve_bytes() const {
  return std::min(limit_bytes_ / kProcessReserveDivisor, kMaxProcessReserveBytes);
}

uint64_t MemoryBudget::get_usable_bytes() const {
  return limit_bytes_ - limit_bytes_ / kKernelDivisor - 2 * get_process_reserve_bytes();
}

uint64_t MemoryBudget::get_max_replica_bytes() const {
  return get_usable_bytes() - limit_bytes_ / kMinPoolDivisor;
}

uint64_t MemoryBudget::get_max_snapshot_bytes() const { return limit_bytes_ / kSnapshotDivisor; }

uint64_t MemoryBudget::get_etcd_bytes(const JobShape& job) const {
  return job.has_several_hosts ? std::min(limit_bytes_ / kEtcdDivisor, kEtcdMemberBytes) : 0;
}

uint64_t MemoryBudget::get_max_diff_log_bytes() const { return limit_bytes_ / kDiffLogDivisor; }

uint64_t MemoryBudget::get_max_notice_count() const {
  return std::clamp<uint64_t>(limit_bytes_ / kNoticeLogDivisor / kNoticeBytes, 1, kMaxNoticeCount);
}

uint64_t MemoryBudget::get_snapshot_bytes(const JobShape& job, uint64_t rank_count) const {
  if (!job.has_snapshots) return 0;
  return std::min(get_max_snapshot_bytes(), rank_count * job.get_shard_bytes());
}

uint64_t MemoryBudget::get_pool_bytes(const JobShape& job, uint64_t rank_count,
                                      uint64_t replica_bytes) const {
  return std::max(
      subtract_saturating(get_usable_bytes(), replica_bytes + get_snapshot_bytes(job, rank_count) +
                                                  get_etcd_bytes(job)),
      limit_bytes_ / kMinPoolDivisor);
}

// A replay holds the pages that its rank changes, and copies of the others that it reads.
uint64_t MemoryBudget::get_replay_bytes(const JobShape& job) const {
  const uint64_t copy_bytes =
      get_worker_share_bytes(job.get_load().rank_count) / kReplayCopyDivisor;
  return std::min(job.get_written_bytes() + copy_bytes, job.mapped_bytes) + job.get_window_bytes();
}

uint64_t MemoryBudget::get_restart_bytes(const JobShape& job) const {
  return std::max(job.get_rewrite_bytes(), get_replay_bytes(job));
}

uint64_t MemoryBudget::get_detached_replay_bytes(const JobShape& job, uint64_t backup_count) const {
  return job.has_detached_replays ? backup_count * (get_replay_bytes(job) + kRankOverheadBytes) : 0;
}

uint64_t MemoryBudget::get_recovery_bytes(const JobShape& job, uint64_t pool_bytes) const {
  const ShardLoad before = job.get_load();
  const ShardLoad after = job.get_load_after_failure();
  return std::min(
      subtract_saturating(after.shard_count, before.shard_count) * job.get_shard_bytes() +
          (after.rank_count - before.rank_count) * get_restart_bytes(job),
      subtract_saturating(pool_bytes, before.rank_count * job.get_rewrite_bytes()));
}

uint64_t MemoryBudget::get_worker_share_bytes(uint64_t rank_count) const {
  return limit_bytes_ / 2 / rank_count;
}

uint64_t MemoryBudget::get_required_bytes(const JobShape& job, uint64_t bytes_per_rank) const {
  const ShardLoad load = job.get_load_after_failure();
  return load.shard_count * job.get_shard_bytes() +
         load.rank_count * (bytes_per_rank + job.get_window_bytes()) +
         get_snapshot_bytes(job, load.rank_count) + get_etcd_bytes(job);
}

uint64_t MemoryBudget::get_min_required_bytes(const JobShape& job) const {
  return get_required_bytes(job, job.get_shard_bytes());
}

// A rank that writes pages of other homes holds the pages, their twins and their diffs. Each
// replica holds a diff of all its pages, and migration may have enlarged it. Each writer of a page
// adds a copy, a twin and a mask. All backups audit at once, or some of them rebuild instead.
uint64_t MemoryBudget::get_max_required_bytes(const JobShape& job) const {
  const uint64_t shard_bytes = job.get_shard_bytes();
  const uint64_t diff_bytes = shard_bytes + job.get_written_bytes() / kDiffMaskDivisor;
  const uint64_t rank_bytes = 2 * job.get_written_bytes() + diff_bytes + kRankOverheadBytes;
  const ShardLoad load = job.get_load_after_failure();
  const uint64_t replay_count = std::max(load.shard_count - load.rank_count,
                                         job.get_load().shard_count - job.get_load().rank_count);
  return get_detached_replay_bytes(job, replay_count) +
         std::max(get_required_bytes(job, rank_bytes) +
                      load.shard_count * (diff_bytes + shard_bytes / kMinGrowthDivisor),
                  get_required_bytes(job, job.get_rewrite_bytes()));
}

uint64_t MemoryBudget::get_max_shard_growth_bytes(const JobShape& job) const {
  const uint64_t spare_bytes = subtract_saturating(get_usable_bytes(), get_max_required_bytes(job));
  // The other half of the spare memory remains for the diffs of the added pages.
  return spare_bytes / 2 / job.get_load_after_failure().shard_count +
         job.get_shard_bytes() / kMinGrowthDivisor;
}

uint64_t MemoryBudget::find_sufficient_limit_mib(const JobShape& job, Requirement requirement) {
  // The reserve, the snapshot copies, the etcd member and the replays grow with the limit, but each
  // has a bound or grows by less than the limit does.
  for (uint64_t limit_mib = 1;;) {
    const MemoryBudget budget(limit_mib * kMebibyte);
    const uint64_t missing_bytes =
        subtract_saturating((budget.*requirement)(job), budget.get_usable_bytes());
    if (missing_bytes == 0) return limit_mib;
    limit_mib += divide_rounding_up(missing_bytes, kMebibyte);
  }
}

bool MemoryBudget::fits_expected_use(const JobShape& job, uint64_t private_bytes) const {
  const ShardLoad load = job.get_load_after_failure();
  return get_required_bytes(job, job.get_rewrite_bytes() + private_bytes) +
             get_detached_replay_bytes(job, load.rank_count - job.get_load().rank_count) <=
         get_usable_bytes();
}

uint64_t MemoryBudget::find_max_writers_per_page(JobShape job) const {
  for (job.writers_per_page = job.worker_count; job.writers_per_page > 0; --job.writers_per_page) {
    if (get_max_required_bytes(job) <= get_usable_bytes()) break;
  }
  return job.writers_per_page;
}

RecoveryForecast MemoryBudget::forecast_recovery(const JobShape& job,
                                                 const std::string& failed_unit) const {
  if (get_max_required_bytes(job) <= get_usable_bytes()) return {};
  const bool is_exceeded = get_min_required_bytes(job) > get_usable_bytes();
  const bool can_recover = job.replica_count > 1 && job.node_count > job.nodes_per_machine;
  return {is_exceeded,
          fmt::format(
              "{} MiB of shared memory on {} nodes {} not fit{}: a node needs {} MiB if its "
              "ranks write all their pages between two commits, and up to {} MiB with the "
              "twins and diffs{}, but its limit is {} MiB (--memory-limit, or the cgroup or "
              "physical memory)",
              divide_rounding_up(job.mapped_bytes, kMebibyte), job.node_count,
              is_exceeded ? "do" : "may", can_recover ? " after the failure of " + failed_unit : "",
              find_sufficient_limit_mib(job, &MemoryBudget::get_min_required_bytes),
              find_sufficient_limit_mib(job, &MemoryBudget::get_max_required_bytes),
              job.has_detached_replays ? " and the audits" : "", limit_bytes_ / kMebibyte)};
}

}  // namespace tidemark
