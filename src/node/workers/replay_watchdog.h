#pragma once

#include <fmt/format.h>

#include <chrono>
#include <optional>
#include <string>

namespace tidemark {

// Detects a replay that makes no progress. It counts its owner's ticks instead of reading a clock,
// so the time in which the whole node was stopped does not count. The owner subtracts the time of a
// StorageWaitMeter from them.
class ReplayWatchdog {
 public:
  using Duration = std::chrono::steady_clock::duration;

  // Another machine may be this many times slower or busier than the original one.
  static constexpr int kMaxSlowdown = 4;

  // The command repeats its `setup_time` before the replay's first progress.
  ReplayWatchdog(Duration start_timeout, Duration longest_input_gap, Duration setup_time = {})
      : timeout_(start_timeout + kMaxSlowdown * longest_input_gap),
        idle_time_(-kMaxSlowdown * setup_time) {}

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
  Duration idle_time_;
};

}  // namespace tidemark
