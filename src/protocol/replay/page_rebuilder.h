#pragma once

#include <map>

#include "protocol/replication/replicated_log.h"

namespace tidemark {

// Gives a primary the unsent pages that it lacks. The replay that restarts a rank also returns its
// pages. Only if the rank has exited, or if that replay fails, does a detached replay compute them.
// It outlives epochs, so that a further reconfiguration does not start the replays again.
class PageRebuilder {
 public:
  PageRebuilder(const NodeEnvironment& node, const ReplicaSet& replicas)
      : node_(node), replicas_(replicas) {}

  // Forgets the previous call of rebuild_pages(), and cancels the replays that are not needed.
  void enter_epoch();
  bool has_missing_pages() const;
  // Continues once the local primaries have all their pages. Ends the job if a detached replay
  // fails, because no other copy of them exists, unless their rank has exited. Requires
  // synchronized logs, and that the workers start without waiting for `on_rebuilt`.
  void rebuild_pages(ReplicatedLog& log, Continuation on_rebuilt);

  // These two report the replay of the shard's worker, possibly before rebuild_pages().
  void handle_replayed_pages(ShardId shard, std::vector<PageImage> pages);
  void handle_replay_failure(ShardId shard);

 private:
  struct Rebuild {
    IntervalId interval{};
    uint32_t incarnation = 0;
    // It is null while the worker's replay is expected to return the pages.
    std::shared_ptr<void> detached_replay;
    std::optional<ReplayOutcome> outcome;
  };

  // Replaces the rebuild of an earlier commit.
  Rebuild& get_rebuild(ShardId shard);
  void start_detached_replay(ShardId shard);
  void finish_replay(ShardId shard, ReplayOutcome outcome);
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
