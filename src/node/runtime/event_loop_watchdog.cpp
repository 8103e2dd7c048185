#include "node/runtime/event_loop_watchdog.h"

#include <algorithm>

namespace tidemark {
namespace {

using namespace std::chrono_literals;
using Duration = EventLoopWatchdog::Duration;

constexpr Duration kMinHangTimeout = 5s;
constexpr Duration kHangTimeoutPerMebibyte = 2ms;
constexpr Duration kMaxObservedInterval = 100ms;
constexpr Duration kMaxResponsiveTickInterval = 300ms;
// Longer than the interval between probes, so that a peer's probe sees every busy period.
constexpr Duration kBusyRetentionTime = 500ms;

}  // namespace

Duration compute_hang_timeout(Duration failure_timeout, uint64_t peak_memory_bytes) {
  return std::max(failure_timeout, kMinHangTimeout) +
         kHangTimeoutPerMebibyte * static_cast<int64_t>(peak_memory_bytes >> 20);
}

EventLoopState EventLoopWatchdog::record_sample(EventLoopCounters counters, Duration elapsed,
                                                Duration hang_timeout) {
  now_ += std::min(elapsed, kMaxObservedInterval);
  if (counters.tick_count != counters_.tick_count) tick_time_ = now_;
  if (counters != counters_) progress_time_ = now_;
  counters_ = counters;
  if (now_ - tick_time_ > kMaxResponsiveTickInterval) busy_end_time_ = now_ + kBusyRetentionTime;
  if (get_time_without_progress() >= hang_timeout) return EventLoopState::hung;
  return now_ < busy_end_time_ ? EventLoopState::busy : EventLoopState::responsive;
}

}  // namespace tidemark
