#include "node/runtime/outage_monitor.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

constexpr auto kOutageLogDelay = 1000ms;
// Nodes start at different times, and etcd needs an election.
constexpr auto kStartupLogDelay = 15'000ms;
// The reason of a node that tests its links to a large job changes in every tick.
constexpr unsigned kMaxPromptLineCount = 8;
constexpr auto kLateLogInterval = 10'000ms;

}  // namespace

void OutageMonitor::advance_time(Clock::time_point now) {
  elapsed_time_ += std::min(now - std::exchange(last_tick_, now), max_tick_interval_);
}

bool OutageMonitor::check_outage(const std::optional<std::string>& reason, bool is_starting) {
  if (!reason) {
    if (!std::exchange(logged_reason_, {}).empty()) {
      spdlog::warn("node {} is no longer waiting", to_index(node_));
    }
    elapsed_time_ = {};
    line_count_ = 0;
    return false;
  }
  const auto log_delay = is_starting ? kStartupLogDelay : kOutageLogDelay;
  const bool may_log =
      line_count_ < kMaxPromptLineCount || last_tick_ - log_time_ >= kLateLogInterval;
  if (elapsed_time_ > log_delay && *reason != logged_reason_ && may_log) {
    ++line_count_;
    log_time_ = last_tick_;
    spdlog::warn("node {} is waiting: {}", to_index(node_), *reason);
    logged_reason_ = *reason;
  }
  if (elapsed_time_ < timeout_) return false;
  elapsed_time_ = {};
  return true;
}

}  // namespace tidemark
