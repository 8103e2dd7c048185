#pragma once

#include <set>

#include "cli/launch/launch_options.h"

namespace tidemark {

// Continues a job from its last snapshot after the loss of every copy of a shard.
class SnapshotFallback {
 public:
  // Changes `options` into those of the next attempt, and logs that. Returns false if there is no
  // snapshot that continues exactly, or if too many attempts have begun at the same one. `key` is
  // that of the lost attempt.
  bool prepare_attempt(LaunchOptions& options, const JobKey& key,
                       const std::set<NodeId>& lost_nodes);

 private:
  uint64_t barrier_count_ = 0;
  unsigned attempt_count_ = 0;
};

}  // namespace tidemark
