#pragma once

#include <vector>

#include "common/identifiers.h"

namespace tidemark {

// Learns when the waits of the local workers end.
class SyncListener {
 public:
  virtual ~SyncListener() = default;

  // `dead_owners` lists the ranks that died with the lock.
  virtual void handle_lock_granted(Rank rank, LockId lock, std::vector<Rank> dead_owners) = 0;
  virtual void handle_wait_queued(Rank rank) = 0;
  virtual void handle_signal(Rank rank) = 0;
  virtual void handle_barrier_passed() = 0;
};

}  // namespace tidemark
