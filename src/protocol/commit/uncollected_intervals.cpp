#include "protocol/commit/uncollected_intervals.h"

#include <algorithm>

namespace tidemark {

void UncollectedIntervals::add_interval(IntervalId interval, std::set<ShardId> homes,
                                        size_t size_bytes) {
  if (homes.empty()) return;
  size_bytes =
      std::min(size_bytes + kIntervalOverheadSize, limit_bytes_ / kMaxBulkIntervalCount + 1);
  size_bytes_ += size_bytes;
  intervals_[interval] = {std::move(homes), size_bytes};
}

void UncollectedIntervals::remove_homes(IntervalId interval, const std::vector<ShardId>& homes) {
  const auto entry = intervals_.find(interval);
  if (entry == intervals_.end()) return;
  for (const ShardId home : homes) entry->second.homes.erase(home);
  if (!entry->second.homes.empty()) return;
  size_bytes_ -= entry->second.size_bytes;
  intervals_.erase(entry);
}

std::set<ShardId> UncollectedIntervals::list_homes() const {
  std::set<ShardId> homes;
  for (const auto& [id, interval] : intervals_)
    homes.insert(interval.homes.begin(), interval.homes.end());
  return homes;
}

}  // namespace tidemark
