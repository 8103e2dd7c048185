#include "node/memory/memory_controller.h"

#include <spdlog/spdlog.h>

#include "membership/planning/placed_load.h"
#include "node/memory/memory_usage.h"
#include "node/memory/process_heap.h"
#include "protocol/sync/reduction_limit.h"
#include "tiling/tile.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

constexpr auto kUpdateInterval = 5ms;
// Samples are frequent while the node uses more than half of its limit.
constexpr auto kFrequentSampleInterval = 50ms;
constexpr auto kMinSampleInterval = 500ms;
constexpr auto kMaxSampleInterval = 5s;
// The intervals between samples and between trims are at least these multiples of their processor
// time.
constexpr int kSampleCostFactor = 200;
constexpr int kTrimCostFactor = 20;
// Diffs that wait for a background thread may take this fraction of the pool.
constexpr uint64_t kMaxBacklogDivisor = 8;
// The reserve covers page tables up to this fraction of the limit. The node's process keeps half.
constexpr uint64_t kReservedTableDivisor = 32;
// The root's forecast does not apply to a node whose limit is lower by this fraction.
constexpr uint64_t kLowLimitDivisor = 16;
constexpr unsigned kWarningSampleCount = 20;
constexpr unsigned kWarningBarrierCount = 16;
// The forecast waits this long for further regions, unless a barrier comes first.
constexpr auto kForecastDelay = 200ms;

// The elapsed time would include the waits for a core, and so delay the samples of a busy node.
std::chrono::nanoseconds measure_processor_time(const std::function<void()>& action) {
  timespec start{};
  timespec end{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &start);
  action();
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &end);
  return (end.tv_sec - start.tv_sec) * 1s + (end.tv_nsec - start.tv_nsec) * 1ns;
}

}  // namespace

JobShape get_initial_shape(const JobLayout& layout, bool has_snapshots) {
  std::map<uint32_t, uint64_t> node_counts;
  uint64_t nodes_per_host = 0;
  for (const uint32_t host : layout.host_indices) {
    nodes_per_host = std::max(nodes_per_host, ++node_counts[host]);
  }
  return {.worker_count = layout.worker_count,
          .replica_count = layout.replica_count,
          .node_count = layout.host_indices.size() - layout.spare_count,
          .nodes_per_machine = node_counts.size() == 1 ? 1 : nodes_per_host,
          .has_snapshots = has_snapshots,
          .has_several_hosts = node_counts.size() > 1};
}

MemoryController::MemoryController(const NodeOptions& options, int memory_descriptor,
                                   NodeProtocol& protocol)
    : options_(options),
      memory_descriptor_(memory_descriptor),
      protocol_(protocol),
      budget_(options.memory_limit_bytes),
      ledger_(memory_descriptor),
      state_{options.node,
             get_initial_shape(options.layout, !options.snapshots.directory.empty())} {
  state_.shape.has_detached_replays = options.restart.replication == ReplicationMode::replay;
}

void MemoryController::handle_configuration(const Configuration& configuration) {
  state_.load = count_loads(options_.layout, configuration)[to_index(options_.node)];
  state_.shape.node_count = std::min(configuration.members.size(),
                                     options_.addresses.size() - options_.layout.spare_count);
  is_root_ = configuration.get_primary(configuration.get_metadata_shard()) == options_.node;
  if (copy_state_ == CopyState::required) earlier_hard_bytes_ = ledger_.get_limits().hard_bytes;
  copy_refusal_.reset();
  can_leave_ = has_low_limit_ && select_refusal_remedy(options_.layout, configuration,
                                                       options_.node) == RefusalRemedy::evict_node;
  is_leaving_ = false;
  if (!refused_shards_.empty() && !has_missing_copies(options_.layout, configuration))
    refused_shards_.clear();
  if (can_refuse_copies(options_.layout, configuration, options_.node, has_low_limit_,
                        configuration.shards == refused_shards_)) {
    refusable_shards_ = configuration.shards;
    copy_state_ = CopyState::refusable;
  } else if (copy_state_ != CopyState::required) {
    copy_state_ = copy_state_ == CopyState::refusable ? CopyState::required : CopyState::discarding;
  }
  state_.is_transitional = configuration.is_transitional();
  if (!state_.is_transitional)
    state_.shape.placed_load = forecast_placed_load(options_.layout, configuration, options_.node);
  publish_limits();
  // The protocol has not dropped the replicas of the previous epoch yet.
  next_count_time_ = {};
}

void MemoryController::compare_limit(uint64_t first_limit_bytes) {
  const uint64_t limit_bytes = budget_.get_limit_bytes();
  has_low_limit_ = limit_bytes + limit_bytes / kLowLimitDivisor < first_limit_bytes;
}

// A replay grows faster than the other workers evict. Its account therefore holds at least an
// estimate until the worker is live.
void MemoryController::add_worker(Rank rank) {
  ledger_.open_account(rank);
  ledger_.publish_usage(ledger_.find_account(rank).value(),
                        {budget_.get_restart_bytes(state_.shape)});
}

void MemoryController::reserve_audit_memory() {
  state_.shape.has_detached_replays = true;
  if (!std::exchange(state_.has_region_audits, true)) publish_limits();
}

std::optional<std::string> MemoryController::update_limits() {
  const HomeMap& map = protocol_.get_home_map();
  // The refused replicas would count as a part of the heap of the remaining ones.
  if (copy_state_ == CopyState::discarding) state_.stored_bytes = 0;
  const uint64_t mapped_bytes =
      estimate_mapped_bytes(state_, map.get_charged_page_count() * kPageSize,
                            map.get_total_page_count() * kPageSize, protocol_.is_running());
  const Clock::time_point now = Clock::now();
  if (std::exchange(state_.shape.mapped_bytes, mapped_bytes) != mapped_bytes) {
    forecast_time_ = now + kForecastDelay;
    // A tiling precedes its arrays. A search after each new region would take quadratic time.
    if (mapped_bytes > searched_bytes_ + searched_bytes_ / 4) {
      searched_bytes_ = mapped_bytes;
      state_.shape.has_windows = std::ranges::any_of(map.get_regions(), [](const Region& region) {
        return region.name.starts_with(kTileTablePrefix);
      });
    }
  } else if (now < next_update_time_) {
    return std::nullopt;
  }
  next_update_time_ = now + kUpdateInterval;
  if (copy_state_ == CopyState::discarding && protocol_.is_running()) {
    copy_state_ = CopyState::required;
    next_count_time_ = now;
  }
  protocol_.free_superseded_diffs();
  MemoryDecision decision = publish_limits();
  const bool is_after_barrier =
      std::exchange(barrier_count_, protocol_.get_barrier_count()) != protocol_.get_barrier_count();
  if (is_after_barrier) {
    measure_ranks();
    warn_if_evictions_persist();
  }
  if (is_after_barrier || now >= forecast_time_) warn_if_recovery_is_at_risk();
  return std::move(decision.failure_reason);
}

void MemoryController::measure_node() {
  const uint64_t cache_bytes = get_cache_bytes();
  ledger_.publish_usage(MemoryLedger::kCacheAccount, {cache_bytes});
  state_.stored_bytes = subtract_saturating(measure_file(memory_descriptor_), cache_bytes);
  // The file lacks unsent pages, and lags behind the diffs that are applied in the background.
  // Counting the pages visits every block, so it is frequent only where a heap approaches the
  // limit.
  const bool is_near_limit = state_.stored_bytes > budget_.get_usable_bytes() / 3;
  if (const HomeMap& map = protocol_.get_home_map();
      map.get_charged_page_count() == map.get_total_page_count()) {
    counted_bytes_ = 0;
  } else if (const Clock::time_point start = Clock::now();
             is_near_limit || start >= next_count_time_ || copy_state_ != CopyState::required) {
    next_count_time_ = start + kSampleCostFactor * measure_processor_time([this] {
                                 counted_bytes_ =
                                     protocol_.get_statistics().replica_page_count * kPageSize;
                               });
  }
  backlog_bytes_ = is_near_limit ? subtract_saturating(counted_bytes_, state_.stored_bytes) : 0;
  state_.stored_bytes = std::max(state_.stored_bytes, counted_bytes_);
  state_.resident_heap_bytes = measure_anonymous_memory(::getpid());
  state_.usage = ledger_.get_total_usage();
  state_.allocated_heap_bytes =
      is_allocated_heap_relevant(budget_, state_) && ledger_.is_under_pressure()
          ? measure_allocated_heap()
          : 0;
}

void MemoryController::refuse_excess_copies(MemoryDecision& decision) {
  if (copy_state_ == CopyState::required) {
    // In-sync backups can outgrow the limit too, and a heap's size shows only as its pages arrive.
    if (!can_leave_ || !decision.failure_reason) return;
    if (!std::exchange(is_leaving_, true)) copy_refusal_ = decision.failure_reason;
    return decision.failure_reason.reset();
  }
  decision.limits.hard_bytes = std::max(decision.limits.hard_bytes, earlier_hard_bytes_);
  decision.failure_reason.reset();
  if (copy_state_ != CopyState::refusable || !decision.is_overload_expected) return;
  copy_state_ = CopyState::refused;
  refused_shards_ = refusable_shards_;
  copy_refusal_ = fmt::format(
      "node {} lacks the memory for the replicas of {} shards: its limit is {} MiB "
      "(--memory-limit, "
      "or the cgroup or physical memory)",
      to_index(options_.node), state_.load.shard_count, budget_.get_limit_bytes() >> 20);
}

MemoryDecision MemoryController::publish_limits() {
  measure_node();
  MemoryDecision decision = decide_memory_limits(budget_, state_);
  refuse_excess_copies(decision);
  ledger_.set_limits(decision.limits);
  protocol_.set_cache_limit(ledger_.get_allowance(MemoryLedger::kCacheAccount) / kPageSize + 1);
  protocol_.set_resend_capacity(
      decision.limits.soft_bytes >=
      state_.load.rank_count * (state_.shape.get_rewrite_bytes() + state_.shape.get_shard_bytes()));
  if (!ledger_.is_under_pressure()) return decision;
  ledger_.notify_accounts();
  // The heap keeps freed receive buffers.
  if (const Clock::time_point start = Clock::now();
      start >= next_trim_time_ && decision.is_heap_trimmable) {
    next_trim_time_ = start + kTrimCostFactor * measure_processor_time(trim_process_heap);
  }
  return decision;
}

LoadCost MemoryController::get_load_cost() const {
  const JobShape& shape = state_.shape;
  const uint64_t private_bytes =
      subtract_saturating(state_.untracked_child_bytes, budget_.get_etcd_bytes(shape));
  return {
      budget_.get_pool_bytes(shape, state_.load.rank_count + 1, 0), shape.get_shard_bytes(),
      shape.get_rewrite_bytes() + private_bytes / std::max<uint64_t>(state_.load.rank_count, 1)};
}

bool MemoryController::is_diff_backlog_excessive() const {
  return backlog_bytes_ > ledger_.get_limits().hard_bytes / kMaxBacklogDivisor;
}

void MemoryController::measure_ranks() {
  const uint64_t rank_bytes =
      ledger_.take_peak_required_bytes() / std::max<uint64_t>(state_.load.rank_count, 1);
  peak_rank_bytes_.front() = std::max(peak_rank_bytes_.front(), rank_bytes);
  std::ranges::sort(peak_rank_bytes_);
  state_.shape.measured_rank_bytes = peak_rank_bytes_.front();
}

void MemoryController::warn_if_recovery_is_at_risk() {
  if (state_.is_transitional || state_.shape.mapped_bytes <= warned_bytes_ + warned_bytes_ / 4)
    return;
  const std::optional<std::string> warning = describe_recovery_risk(
      budget_, state_, is_root_ || has_low_limit_ || state_.shape.placed_load);
  if (!warning) return;
  warned_bytes_ = state_.shape.mapped_bytes;
  spdlog::warn("{}", *warning);
}

void MemoryController::record_results(const BarrierResults& results) {
  uint64_t result_bytes = 0;
  for (const auto& [key, value] : results.reductions) result_bytes += value.words.count_bytes();
  if (result_bytes == 0 || has_warned_of_reductions_) return;
  const ShardLoad load = state_.shape.get_load_after_failure();
  // An unfinished sum has twice the size of its result.
  const uint64_t required_bytes =
      2 * result_bytes +
      estimate_reduction_bytes(result_bytes,
                               load.shard_count * std::exchange(max_contribution_bytes_, 0),
                               load.rank_count);
  if (required_bytes <= budget_.get_usable_bytes() || !(is_root_ || has_low_limit_)) return;
  has_warned_of_reductions_ = true;
  spdlog::warn(
      "the {} MiB of a barrier's reductions and broadcasts may not fit after the failure of one "
      "machine: a node then needs {} MiB for them, and the limit of node {} is {} MiB "
      "(--memory-limit, or the cgroup or physical memory)",
      result_bytes >> 20, required_bytes >> 20, to_index(options_.node),
      budget_.get_limit_bytes() >> 20);
}

void MemoryController::warn_if_evictions_persist() {
  if (!ledger_.take_eviction_flag() || ++evicting_barrier_count_ != kWarningBarrierCount) return;
  spdlog::warn(
      "the workers of node {} keep evicting pages, which slows the job; the limit is {} MiB "
      "(--memory-limit, or the cgroup or physical memory), and the machine has {} MiB available",
      to_index(options_.node), budget_.get_limit_bytes() >> 20, measure_available_memory() >> 20);
}

bool MemoryController::has_excess_page_tables() const {
  return measure_page_tables(::getpid()) > budget_.get_limit_bytes() / kReservedTableDivisor / 2;
}

uint64_t MemoryController::sample_memory() {
  const Clock::time_point start = Clock::now();
  ledger_.publish_usage(MemoryLedger::kCacheAccount, {get_cache_bytes()});
  const uint64_t node_bytes =
      measure_anonymous_memory(::getpid()) + measure_file(memory_descriptor_);
  uint64_t child_bytes = 0;
  const auto cost = measure_processor_time([&] {
    const std::vector<pid_t> process_ids = list_descendants(::getpid());
    uint64_t table_bytes = measure_page_tables(::getpid());
    for (const pid_t process_id : process_ids) table_bytes += measure_page_tables(process_id);
    child_bytes =
        measure_memory(process_ids, memory_descriptor_) +
        subtract_saturating(table_bytes, budget_.get_limit_bytes() / kReservedTableDivisor);
  });
  const MemoryUsage usage = ledger_.get_total_usage();
  state_.untracked_child_bytes =
      subtract_saturating(child_bytes + usage.mirrored_bytes + get_cache_bytes(), usage.used_bytes);
  child_samples_.at(sample_count_++ % child_samples_.size()) = state_.untracked_child_bytes;
  state_.lasting_child_bytes = std::ranges::min(child_samples_);
  // Other jobs may share the machine, whose whole memory is the default limit.
  state_.available_pool_bytes = usage.used_bytes + measure_available_memory() / 2;

  const uint64_t total_bytes = node_bytes + child_bytes;
  if (total_bytes > budget_.get_limit_bytes() && ++exceeding_sample_count_ == kWarningSampleCount) {
    spdlog::warn(
        "node {} and its workers use {} MiB, of which {} MiB are the program's private memory and "
        "page tables, but "
        "the limit is {} MiB (--memory-limit, or the cgroup or physical memory)",
        to_index(options_.node), total_bytes >> 20, state_.untracked_child_bytes >> 20,
        budget_.get_limit_bytes() >> 20);
  }
  next_sample_time_ =
      start + std::clamp<Clock::duration>(kSampleCostFactor * cost,
                                          total_bytes > budget_.get_limit_bytes() / 2
                                              ? kFrequentSampleInterval
                                              : kMinSampleInterval,
                                          kMaxSampleInterval);
  return total_bytes;
}

}  // namespace tidemark
