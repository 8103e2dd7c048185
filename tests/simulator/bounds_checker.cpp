#include "simulator/bounds_checker.h"

#include "protocol/commit/uncollected_intervals.h"

namespace tidemark::simulator {

void BoundsChecker::record_fetch(Rank rank, const FetchRequest& request) {
  for (const auto* items : {&request.items, &request.prefetched_items}) {
    for (const FetchRequest::Item& item : *items) fetched_pages_[item.block] |= item.pages;
  }
  latest_fetches_[rank] = request.items;
}

void BoundsChecker::check_bounds(const ProtocolStatistics& statistics) {
  std::set<BlockId> blocks_in_use;
  for (const auto& [rank, items] : latest_fetches_) {
    for (const FetchRequest::Item& item : items) blocks_in_use.insert(item.block);
  }
  size_t page_count_in_use = 0;
  for (const BlockId block : blocks_in_use) page_count_in_use += count_pages(fetched_pages_[block]);
  const ProtocolOptions& options = scenario_.options;
  check_limit("cached_page_count", statistics.cached_page_count,
              std::max(options.max_cached_page_count, page_count_in_use));
  check_limit("live_notice_count", statistics.live_notice_count, options.max_notice_count);
  // An interval counts in its writer's outbox, as prepared, and in the queue of its home. Each
  // epoch begins with the intervals of the previous one.
  const size_t interval_count =
      options.max_uncollected_size / UncollectedIntervals::kIntervalOverheadSize +
      UncollectedIntervals::kMaxBulkIntervalCount + 2;
  check_limit("live_interval_count", statistics.live_interval_count,
              3 * interval_count * scenario_.layout.worker_count * (scenario_.faults.size() + 1));
  check_limit("staged_record_count", statistics.staged_record_count,
              2 * statistics.staged_page_count);
}

void BoundsChecker::check_idle_bounds(const ProtocolStatistics& statistics,
                                      bool has_joining_replicas) {
  check_bounds(statistics);
  check_limit("live_notice_count", statistics.live_notice_count, 0);
  check_limit("live_interval_count", statistics.live_interval_count, 0);
  check_limit("live_suffix_count", statistics.live_suffix_count, 0);
  check_limit("live_diff_count", statistics.live_diff_count, 0);
  // One of several backups keeps its last entries for the others.
  if (scenario_.layout.replica_count < 3 && !has_joining_replicas) {
    check_limit("live_log_entry_count", statistics.live_log_entry_count, 0);
  }
  // Each node may keep idle tokens, and their managers know about them. After a failure they also
  // keep the locks whose next holder must get TDM_OWNER_DIED.
  if (!scenario_.faults.empty()) return;
  check_limit("live_lock_count", statistics.live_lock_count,
              (scenario_.layout.host_indices.size() + 1) * scenario_.options.max_idle_lock_count);
}

void BoundsChecker::record_freed_regions(const std::set<BlockId>& first_blocks) {
  freed_regions_.insert(first_blocks.begin(), first_blocks.end());
}

void BoundsChecker::check_freed_regions(const HomeMap& map, MemoryPageStore& store) {
  const auto report_block = [&](BlockId block, std::string_view problem) {
    loop_.report_violation("I6", fmt::format("node {} still {} block {} of a freed region",
                                             to_index(node_), problem, to_index(block)));
  };
  for (const BlockId block : freed_regions_) {
    if (map.find_region(block) == nullptr) continue;
    if (scenario_.options.min_reclaiming_offset != 0) report_block(block, "maps");
    loop_.count_branch("region: address reused");
  }
  for (const BlockId block : store.list_blocks()) {
    if (map.find_region(block) == nullptr && store.has_contents(block)) {
      report_block(block, "stores");
    }
  }
}

void BoundsChecker::check_limit(std::string_view name, uint64_t value, uint64_t limit) {
  if (value <= limit) return;
  loop_.report_violation(
      "I6", fmt::format("node {} has {} {}; the limit is {}", to_index(node_), name, value, limit));
}

}  // namespace tidemark::simulator
