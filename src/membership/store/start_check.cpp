#include "membership/store/start_check.h"

#include <utility>

namespace tidemark::membership {
namespace {

constexpr std::chrono::seconds kResponseTimeout{3};
// An etcd member that is starting refuses connections too.
constexpr std::chrono::seconds kWarningDelay{5};

}  // namespace

bool StartCheck::start_due_check() {
  return state_ == State::undecided && !std::exchange(is_checking_, true);
}

StartCheck::Action StartCheck::record_check(Duration now, const std::optional<StartFault>& fault) {
  is_checking_ = false;
  if (state_ != State::undecided) return Action::none;
  if (!fault) {
    state_ = State::permitted;
    return Action::none;
  }
  has_fault_ = true;
  if (fault->is_permanent || now >= timeout_) {
    state_ = State::refused;
    return Action::refuse;
  }
  return now >= kWarningDelay && !std::exchange(has_warned_, true) ? Action::warn : Action::none;
}

bool StartCheck::permits_start(Duration now) {
  if (state_ == State::undecided && !has_fault_ && now >= kResponseTimeout)
    state_ = State::permitted;
  return state_ == State::permitted;
}

}  // namespace tidemark::membership
