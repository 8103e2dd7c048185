#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "common/identifiers.h"

namespace tidemark {

// Times and logs the periods in which the job cannot make progress.
class OutageMonitor {
 public:
  using Clock = std::chrono::steady_clock;

  // A longer time than `max_tick_interval` between ticks is a pause of this node, and is not
  // counted.
  OutageMonitor(NodeId node, Clock::duration timeout, Clock::duration max_tick_interval)
      : node_(node), timeout_(timeout), max_tick_interval_(max_tick_interval) {}

  // Precedes the other calls in each tick.
  void advance_time(Clock::time_point now);
  // `reason` is empty if there is no outage. Returns whether the outage has reached the timeout.
  bool check_outage(const std::optional<std::string>& reason, bool is_starting);
  // Since the start of the outage.
  Clock::duration get_elapsed_time() const { return elapsed_time_; }

 private:
  NodeId node_;
  Clock::duration timeout_;
  Clock::duration max_tick_interval_;
  Clock::duration elapsed_time_{};
  Clock::time_point last_tick_ = Clock::now();
  std::string logged_reason_;
  Clock::time_point log_time_;
  // The lines that have reported the present outage.
  unsigned line_count_ = 0;
};

}  // namespace tidemark
