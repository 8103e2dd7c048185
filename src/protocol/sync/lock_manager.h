#pragma once

#include <map>
#include <unordered_map>

#include "protocol/coherence/coherence.h"
#include "protocol/replication/pending_suffixes.h"
#include "protocol/sync/messages.h"

namespace tidemark {

NodeId get_lock_manager(const Configuration& configuration, LockId lock);

// The locks that this node manages, for one epoch. Each has a first-come, first-served queue of
// nodes. The manager tells the last node its successor, and does not see the token's handovers.
class LockManager {
 public:
  LockManager(const Endpoint<SyncMessage>& node, Coherence& coherence, PendingSuffixes& suffixes)
      : node_(node), coherence_(coherence), suffixes_(suffixes) {}

  void handle_message(NodeId source, LockRequest& request);
  void handle_message(NodeId source, const LockReturn& returned);
  void handle_message(NodeId source, const LockQuery& query);
  // During recovery.
  void restore_locks(NodeId source, const std::vector<LockId>& held_locks,
                     const std::vector<std::pair<LockId, Rank>>& orphaned_locks);
  // During recovery, before or after restore_locks() names them: no acquirer is told of `orphans`.
  void exclude_orphans(const std::vector<std::pair<LockId, Rank>>& orphans) {
    reported_orphans_.insert(orphans.begin(), orphans.end());
  }

  size_t get_lock_count() const { return queues_.size() + dead_owners_.size(); }

 private:
  void receive_tokens(NodeId source, const LockReturn& returned);

  const Endpoint<SyncMessage>& node_;
  Coherence& coherence_;
  PendingSuffixes& suffixes_;
  // The manager has the token of a lock without a queue. A queue lists a node at most once, and
  // its first nodes may have passed the token on.
  std::unordered_map<LockId, std::vector<LockQueueEntry>> queues_;
  std::map<LockId, std::vector<Rank>> dead_owners_;
  std::set<std::pair<LockId, Rank>> reported_orphans_;
};

}  // namespace tidemark
