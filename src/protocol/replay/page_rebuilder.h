#pragma once

#include <map>

#include "protocol/replication/replicated_log.h"

namespace tidemark {

// Gives a new primary the unsent pages of its shards, by replaying their ranks. It outlives epochs,
// so that a further reconfiguration does not start the replays again.
class PageRebuilder {
 public:
  PageRebuilder(const NodeEnvironment& node, const ReplicaSet& replicas)
      : node_(node), replicas_(replicas) {}

  // Forgets the previous call of rebuild_pages(), and cancels the replays that are not needed.
  void enter_epoch();
  bool has_missing_pages() const;
  // Continues once the local primaries have all their pages. Ends the job if a replay fails,
  // because no other copy of them exists. Requires synchronized logs.
  void rebuild_pages(ReplicatedLog& log, Continuation on_rebuilt);

 private:
  struct Rebuild {
    IntervalId interval{};
    std::shared_ptr<void> replay;
    std::optional<ReplayOutcome> outcome;
  };

  void start_replay(ShardId shard);
  void install_finished_pages();
  // Returns why pages are still missing, or an empty string.
  std::string install_pages(ShardId shard, ReplayOutcome outcome);

  const NodeEnvironment& node_;
  const ReplicaSet& replicas_;
  std::map<ShardId, Rebuild> rebuilds_;
  // These two belong to the current epoch.
  ReplicatedLog* log_ = nullptr;
  Continuation on_rebuilt_;
};

}  // namespace tidemark
