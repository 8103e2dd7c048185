#pragma once

#include <chrono>
#include <cstdint>

namespace tidemark {

// Counters that the watched thread increments.
struct EventLoopCounters {
  // Runs of a periodic handler.
  uint64_t tick_count = 0;
  // Calls of record_progress().
  uint64_t progress_count = 0;
  bool operator==(const EventLoopCounters&) const = default;
};

enum class EventLoopState {
  responsive,
  // Long handlers delay the others, or did so recently.
  busy,
  // The thread is blocked, or runs without progress.
  hung,
};

// The time without progress after which a node's event loop is hung. Some calls cannot report
// progress, and take longer with more memory: munmap(), malloc_trim() and large destructors.
std::chrono::nanoseconds compute_hang_timeout(std::chrono::nanoseconds failure_timeout,
                                              uint64_t peak_memory_bytes);

// Classifies another thread's event loop from periodic samples. Has no clock and no I/O.
class EventLoopWatchdog {
 public:
  using Duration = std::chrono::nanoseconds;

  // `elapsed` is the time since the previous sample. Most of a long one is a pause of the whole
  // process, and is not counted.
  EventLoopState record_sample(EventLoopCounters counters, Duration elapsed, Duration hang_timeout);
  Duration get_time_without_progress() const { return now_ - progress_time_; }

 private:
  EventLoopCounters counters_;
  Duration now_{};
  Duration tick_time_{};
  Duration progress_time_{};
  Duration busy_end_time_{};
};

}  // namespace tidemark
