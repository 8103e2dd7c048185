#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "membership/store/membership_store.h"

namespace tidemark::membership {

// Schedules the calls of MembershipStore::find_start_fault(), and decides whether the job's first
// configuration may take effect. Times count from its adoption. It has no I/O or clock.
class StartCheck {
 public:
  using Duration = std::chrono::nanoseconds;

  enum class Action : uint8_t { none, warn, refuse };

  // A fault that lasts for `timeout` refuses the job.
  explicit StartCheck(Duration timeout) : timeout_(timeout) {}

  // Returns whether to start a check. If so, record_check() must follow.
  bool start_due_check();
  // Returns what to do with `fault`, the result of the check. Warns and refuses at most once.
  Action record_check(Duration now, const std::optional<StartFault>& fault);
  // A store that does not answer proves no fault, so the job also starts if the first check hangs.
  bool permits_start(Duration now);
  // Whether no check is in progress or will follow.
  bool is_complete() const { return state_ != State::undecided && !is_checking_; }

 private:
  enum class State : uint8_t { undecided, permitted, refused };

  const Duration timeout_;
  State state_ = State::undecided;
  bool is_checking_ = false;
  bool has_fault_ = false;
  bool has_warned_ = false;
};

}  // namespace tidemark::membership
