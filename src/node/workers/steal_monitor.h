#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>

namespace tidemark {

// Tells whether a hypervisor delays this machine enough for an IdlePoller to gain.
class StealMonitor {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr std::chrono::seconds kSampleDuration{1};
  // Polling removes most of the steal time, so it is not sampled for this long.
  static constexpr std::chrono::seconds kHoldDuration{30};
  static constexpr double kMinStealShare = 0.1;

  // Returns the first line of /proc/stat.
  static std::string read_processor_times();

  explicit StealMonitor(std::function<std::string()> read_times = read_processor_times)
      : read_times_(std::move(read_times)) {}

  bool has_high_steal_time(Clock::time_point now);

 private:
  struct Sample {
    Clock::time_point time;
    uint64_t total_ticks = 0;
    uint64_t steal_ticks = 0;
  };

  Sample read_sample(Clock::time_point now) const;

  std::function<std::string()> read_times_;
  std::optional<Sample> first_sample_;
  Clock::time_point hold_deadline_;
};

}  // namespace tidemark
