#include "membership/detection/pause_history.h"

namespace tidemark::membership {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHistoryLength = 120s;
constexpr size_t kMaxPauseCount = 256;
constexpr size_t kMinPatternPauseCount = 3;
// About the cost of moving a small node's ranks away and back.
constexpr Duration kMinPatternPausedTime = 1s;
constexpr Duration kGapTolerance = 1s;

}  // namespace

void PauseHistory::advance_time(Duration elapsed) {
  now_ += elapsed;
  while (!pauses_.empty() && now_ - pauses_.front().end_time > kHistoryLength) pauses_.pop_front();
}

void PauseHistory::record_pause(Duration length) {
  if (pauses_.size() == kMaxPauseCount) pauses_.pop_front();
  pauses_.push_back({now_ - length, now_});
}

Duration PauseHistory::get_paused_time(Duration window) const {
  Duration total{};
  for (const Pause& pause : pauses_) {
    total += std::max(pause.end_time - std::max(pause.start_time, now_ - window), Duration{});
  }
  return total;
}

std::optional<PausePattern> PauseHistory::find_pattern(double min_fraction) const {
  std::optional<PausePattern> longest;
  PausePattern pattern;
  Duration max_length{};
  for (size_t count = 1; count <= pauses_.size(); ++count) {
    const size_t index = pauses_.size() - count;
    const Pause& first = pauses_[index];
    const Duration length = first.end_time - first.start_time;
    pattern.window = now_ - first.start_time;
    pattern.paused_time += length;
    max_length = std::max(max_length, length);
    if (count > 1) {
      pattern.max_gap = std::max(pattern.max_gap, pauses_[index + 1].start_time - first.end_time);
    }
    // The longest pause is left out, so that one long pause and a few short ones are no pattern.
    const Duration repeated_time = pattern.paused_time - max_length;
    if (count >= kMinPatternPauseCount && repeated_time >= kMinPatternPausedTime &&
        repeated_time >= min_fraction * (pattern.window - max_length) &&
        now_ - pauses_.back().end_time <= pattern.max_gap + kGapTolerance) {
      longest = pattern;
    }
  }
  return longest;
}

}  // namespace tidemark::membership
