#include "membership/service/pause_monitor.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cinttypes>
#include <condition_variable>
#include <cstdio>
#include <optional>

#include "common/posix.h"

namespace tidemark::membership {
namespace {

using std::chrono::nanoseconds;

// A pause is underestimated by up to one interval, so the short one is used after any pause.
constexpr std::chrono::milliseconds kLongSampleInterval{100};
constexpr std::chrono::milliseconds kShortSampleInterval{20};
constexpr unsigned kShortSampleCount = 500;
constexpr std::chrono::milliseconds kMinPauseLength{40};
constexpr size_t kMaxPendingPauseCount = 64;

// A clock that stands still while the calling thread waits in a run queue.
std::optional<nanoseconds> read_unqueued_time(const FileDescriptor& schedstat) {
  const nanoseconds now = std::chrono::steady_clock::now().time_since_epoch();
  std::array<char, 96> text{};
  int64_t queued_ns = 0;
  uint64_t timeslice_count = 0;
  if (::pread(schedstat.get(), text.data(), text.size() - 1, 0) <= 0 ||
      std::sscanf(text.data(), "%*u %" SCNd64 " %" SCNu64, &queued_ns, &timeslice_count) != 2 ||
      timeslice_count == 0) {
    return std::nullopt;
  }
  return now - nanoseconds(queued_ns);
}

}  // namespace

PauseMonitor::PauseMonitor() {
  // The thread allocates no memory, because a wait for the heap's lock would look like a pause.
  pauses_.reserve(kMaxPendingPauseCount);
  thread_ = std::jthread([this](const std::stop_token& token) { measure_pauses(token); });
}

std::vector<nanoseconds> PauseMonitor::take_pauses() {
  std::vector<nanoseconds> pauses;
  pauses.reserve(kMaxPendingPauseCount);
  const std::scoped_lock lock(mutex_);
  pauses.swap(pauses_);
  return pauses;
}

void PauseMonitor::measure_pauses(const std::stop_token& token) {
  const FileDescriptor schedstat(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  // Not `mutex_`: waiting for a starved event loop to release that would look like a pause.
  std::mutex sleep_mutex;
  std::unique_lock sleep_lock(sleep_mutex);
  std::condition_variable_any stop_requested;
  std::optional<nanoseconds> previous_time = read_unqueued_time(schedstat);
  unsigned short_sample_count = 0;
  while (previous_time && !token.stop_requested()) {
    const nanoseconds interval =
        short_sample_count > 0 ? kShortSampleInterval : kLongSampleInterval;
    if (short_sample_count > 0) --short_sample_count;
    stop_requested.wait_for(sleep_lock, token, interval, [] { return false; });
    const std::optional<nanoseconds> time = read_unqueued_time(schedstat);
    if (!time) return;
    const nanoseconds pause = *time - *previous_time - interval;
    // A preemption between the two readings sets the clock back until the next sample.
    previous_time = std::max(*time, *previous_time + interval);
    if (pause < kMinPauseLength) continue;
    short_sample_count = kShortSampleCount;
    const std::scoped_lock lock(mutex_);
    if (pauses_.size() < kMaxPendingPauseCount) pauses_.push_back(pause);
  }
}

}  // namespace tidemark::membership
