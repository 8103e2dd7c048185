#pragma once

#include <set>

#include "cli/launch/launch_options.h"

namespace tidemark {

struct LostAttempt {
  JobKey key{};
  // These two are as in JobOutcome.
  std::set<uint64_t> resume_checksums;
  std::set<NodeId> lost_nodes;
  // The lost nodes may be a majority that is only cut off from the launcher.
  bool may_continue = false;
};

// Continues a job from its last snapshot after the loss of every copy of a shard.
class SnapshotFallback {
 public:
  // Changes `options` into those of the next attempt, and logs that. Returns false if there is no
  // snapshot that continues exactly, or if too many attempts have begun at the same one.
  bool prepare_attempt(LaunchOptions& options, const LostAttempt& attempt);

 private:
  uint64_t barrier_count_ = 0;
  unsigned attempt_count_ = 0;
};

}  // namespace tidemark
