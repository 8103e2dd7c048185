#include "membership/detection/protection_monitor.h"

#include <utility>

namespace tidemark::membership {
namespace {

// A rank that loses its protection in every step must not cause a broadcast in every step.
constexpr Duration kMinProtectedDuration = 3s;
// For the other nodes to answer an even version, or to notice that one of them is silent.
constexpr Duration kRenewalTimeout = 2s;

}  // namespace

bool ProtectionMonitor::has_silent_peer() const {
  return std::ranges::any_of(prober_.get_targets(),
                             [&](const auto& target) { return prober_.is_silent(target.first); });
}

uint64_t ProtectionMonitor::update_version() {
  const uint64_t version = view_.modes.protection_version;
  const bool is_odd = version % 2 != 0;
  if (has_local_rank_) local_time_ = view_.now;
  if (is_odd) odd_version_time_ = view_.now;
  const bool is_local = view_.now - local_time_ < kMinProtectedDuration;
  has_unprotected_rank_ = is_local || view_.now - odd_version_time_ < kRenewalTimeout;
  // A paused node cannot answer, so the nodes that probe it answer in its place.
  if (is_local || (has_unprotected_rank_ && has_silent_peer())) {
    must_clear_version_ = true;
    return is_odd ? version : version + 1;
  }
  return std::exchange(must_clear_version_, false) && is_odd ? version + 1 : version;
}

}  // namespace tidemark::membership
