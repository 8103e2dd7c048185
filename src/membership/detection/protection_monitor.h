#pragma once

#include "membership/detection/prober.h"

namespace tidemark::membership {

// Derives from WorkerModes::protection_version whether some rank of the job is unprotected now.
//
// No node knows which others have such a rank. A node whose own ranks are protected again therefore
// makes the version even, and each node that still has an unprotected rank makes it odd again.
class ProtectionMonitor {
 public:
  ProtectionMonitor(const NodeView& view, const Prober& prober) : view_(view), prober_(prober) {}

  void set_local_state(bool has_unprotected_rank) { has_local_rank_ = has_unprotected_rank; }
  // A member has left, which may have been the one that made the version odd.
  void handle_eviction() { must_clear_version_ = true; }

  // Returns the protection version that the job must have at least.
  uint64_t update_version();
  // As of the latest update_version().
  bool has_unprotected_rank() const { return has_unprotected_rank_; }

 private:
  bool has_silent_peer() const;

  const NodeView& view_;
  const Prober& prober_;
  bool has_local_rank_ = false;
  bool has_unprotected_rank_ = false;
  bool must_clear_version_ = false;
  // The last times at which a local rank was unprotected, and at which the version was odd.
  Duration local_time_ = kDistantPast;
  Duration odd_version_time_ = kDistantPast;
};

}  // namespace tidemark::membership
