#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "membership/store/membership_store.h"

namespace tidemark::membership {

// Returns why `store` could not record a failure of a job whose record has reached `version`, or
// nothing. Blocks.
std::optional<std::string> find_store_fault(MembershipStore& store, uint64_t version);

// Schedules the checks of a store that a healthy job would otherwise not call, and decides when
// their outcome is logged. It has no I/O or clock.
class StoreMonitor {
 public:
  using Duration = std::chrono::nanoseconds;

  StoreMonitor(NodeId node, uint32_t node_count);

  // Returns whether to start a check at `now`. If so, record_check() must follow.
  bool start_due_check(Duration now);
  // `fault` is the result of find_store_fault(). Returns a warning if the state has changed.
  std::optional<std::string> record_check(Duration now, std::optional<std::string> fault);
  // The result of the latest check.
  const std::optional<std::string>& get_fault() const { return fault_; }

 private:
  const NodeId node_;
  const Duration interval_;
  Duration due_time_;
  std::optional<std::string> fault_;
  bool has_warned_ = false;
};

}  // namespace tidemark::membership
