#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/identifiers.h"
#include "protocol/types/protocol_options.h"

namespace tidemark {

// The commits of one rank that some replica of another home has not applied, for one epoch.
//
// A commit does not wait for that, so a slow backup of a home, or an earlier seal that awaits its
// commit, would let the rank's outbox and the home's queue and log grow without bound (I6).
class UncollectedIntervals {
 public:
  // Charged for each interval beside its diffs, which bounds the number of small ones.
  static constexpr size_t kIntervalOverheadSize = 2048;
  // An interval counts as at most this fraction of the limit, so one bulk commit delays no other.
  static constexpr size_t kMaxBulkIntervalCount = 4;

  explicit UncollectedIntervals(const ProtocolOptions& options)
      : limit_bytes_(options.max_uncollected_size) {}

  // Does nothing without `homes`.
  void add_interval(IntervalId interval, std::set<ShardId> homes, size_t size_bytes);
  // Every replica of `homes` has applied `interval`, which may be from an earlier epoch.
  void remove_homes(IntervalId interval, const std::vector<ShardId>& homes);

  bool is_full() const { return size_bytes_ > limit_bytes_; }
  std::set<ShardId> list_homes() const;

 private:
  struct Interval {
    std::set<ShardId> homes;
    size_t size_bytes = 0;
  };

  size_t limit_bytes_;
  std::map<IntervalId, Interval> intervals_;
  size_t size_bytes_ = 0;
};

}  // namespace tidemark
