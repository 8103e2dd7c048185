#pragma once

#include <map>
#include <optional>

#include "protocol/replication/replica_set.h"
#include "protocol/sync/lock_tokens.h"

namespace tidemark {

// Removes the round trips of acquires under ProtocolOptions::has_unconfirmed_acquires, for one
// epoch. A grant needs the token and the backups' confirmation. They travel in parallel, so only
// removing both gains anything.
//
// A protected rank needs no confirmation. If its node is evicted, the backups refuse its next
// commit or output, and a replay frees the locks that it acquired after the last one anyway.
//
// The token is requested one synchronization ahead, if the rank's last two acquires after that
// release, or after a barrier, were of one lock.
class UnconfirmedAcquires {
 public:
  UnconfirmedAcquires(const NodeEnvironment& node, const ReplicaSet& replicas, LockTokens& locks)
      : node_(node), replicas_(replicas), locks_(locks) {}

  // Precedes the entry of each commit. `released_lock` is absent for an arrival at a barrier.
  void record_commit(Rank rank, std::optional<LockId> released_lock);
  void record_departure(Rank rank);
  // Returns whether the grant may precede the confirmation.
  bool record_acquire(Rank rank, LockId lock);

 private:
  struct Successor {
    LockId lock{};
    bool has_recurred = false;
  };
  struct RankHistory {
    // It was selected before the last commit, so the backups have its selection.
    std::optional<CheckpointId> checkpoint;
    std::optional<LockId> released_lock;
    bool has_acquired = false;
    // The first acquire after the last commit with each `released_lock`.
    std::map<std::optional<LockId>, Successor> successors;
  };

  std::optional<CheckpointId> get_selected_checkpoint(Rank rank) const;
  void prefetch_successor(const RankHistory& history);

  const NodeEnvironment& node_;
  const ReplicaSet& replicas_;
  LockTokens& locks_;
  std::map<Rank, RankHistory> histories_;
};

}  // namespace tidemark
