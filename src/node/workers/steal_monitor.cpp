#include "node/workers/steal_monitor.h"

#include <fstream>
#include <sstream>

namespace tidemark {

std::string StealMonitor::read_processor_times() {
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);
  return line;
}

bool StealMonitor::has_high_steal_time(Clock::time_point now) {
  if (now < hold_deadline_) return true;
  if (!first_sample_) first_sample_ = read_sample(now);
  if (now - first_sample_->time < kSampleDuration) return false;
  const Sample first = *first_sample_;
  const Sample last = first_sample_.emplace(read_sample(now));
  const auto steal_ticks = static_cast<double>(last.steal_ticks - first.steal_ticks);
  if (steal_ticks <= kMinStealShare * static_cast<double>(last.total_ticks - first.total_ticks))
    return false;
  first_sample_.reset();
  hold_deadline_ = now + kHoldDuration;
  return true;
}

StealMonitor::Sample StealMonitor::read_sample(Clock::time_point now) const {
  // The steal time is the last of these fields. The following ones repeat the user time.
  constexpr int kFieldCount = 8;
  std::istringstream fields(read_times_());
  std::string label;
  fields >> label;
  Sample sample{now};
  for (int index = 0; index < kFieldCount && fields >> sample.steal_ticks; ++index)
    sample.total_ticks += sample.steal_ticks;
  return sample;
}

}  // namespace tidemark
