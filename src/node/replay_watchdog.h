#pragma once

#include <fmt/format.h>

#include <chrono>
#include <optional>
#include <string>

namespace tidemark {

// Detects a replay that makes no progress. It counts its owner's ticks instead of reading a clock,
// so the time in which the whole node was stopped does not count.
class ReplayWatchdog {
 public:
  using Duration = std::chrono::steady_clock::duration;

  // The replaying machine may be several times slower or busier than the original one.
  ReplayWatchdog(Duration start_timeout, Duration longest_input_gap)
      : timeout_(start_timeout + 4 * longest_input_gap) {}

  void record_progress() { idle_time_ = {}; }
  // Returns the reason of the replay's failure once the timeout has expired.
  std::optional<std::string> advance_time(Duration tick) {
    idle_time_ += tick;
    if (idle_time_ < timeout_) return std::nullopt;
    return fmt::format("it made no progress for {:.0f} s",
                       std::chrono::duration<double>(timeout_).count());
  }

 private:
  Duration timeout_;
  Duration idle_time_{};
};

}  // namespace tidemark
