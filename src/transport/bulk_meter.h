#pragma once

#include <algorithm>
#include <chrono>
#include <mutex>
#include <utility>

#include "transport/transport.h"

namespace tidemark::transport {

// Measures the BulkLoad of a transport. Thread-safe.
//
// The capacity is a decaying maximum of the delivery rate while there is a backlog. A mean would
// also count the time in which either end waited for a processor.
class BulkMeter {
 public:
  using Clock = std::chrono::steady_clock;

  void add_backlog(uint64_t size, Clock::time_point now) {
    const std::scoped_lock lock(mutex_);
    if (load_.backlog_bytes == 0) progress_time_ = now;
    load_.backlog_bytes += size;
  }
  void discard_backlog(uint64_t size) {
    const std::scoped_lock lock(mutex_);
    load_.backlog_bytes -= size;
  }
  void change_unsent_bytes(int64_t change) {
    const std::scoped_lock lock(mutex_);
    load_.unsent_bytes += change;
  }
  // A peer has acknowledged `size` bytes of the backlog.
  void record_delivery(uint64_t size, Clock::time_point now) {
    if (size == 0) return;
    const std::scoped_lock lock(mutex_);
    load_.backlog_bytes -= size;
    window_size_ += size;
    window_duration_ += now - std::exchange(progress_time_, now);
    const bool is_long = window_duration_ >= kMinWindowDuration && window_size_ >= kMinWindowSize;
    if ((!is_long && window_size_ < kMaxWindowSize) || window_duration_.count() <= 0) return;
    const double rate = static_cast<double>(std::exchange(window_size_, 0)) /
                        std::exchange(window_duration_, {}).count();
    load_.bytes_per_second = std::max(rate, kDecayFactor * load_.bytes_per_second);
  }

  BulkLoad get_load() const {
    const std::scoped_lock lock(mutex_);
    return load_;
  }

 private:
  // Behind a peer's own data, the acknowledgements for many megabytes arrive at once. A window is
  // several times as long as their delay, or several times as large as the sockets' buffers.
  static constexpr std::chrono::duration<double> kMinWindowDuration{0.5};
  static constexpr uint64_t kMinWindowSize = uint64_t{2} << 20;
  static constexpr uint64_t kMaxWindowSize = uint64_t{64} << 20;
  static constexpr double kDecayFactor = 0.9;

  mutable std::mutex mutex_;
  BulkLoad load_;
  // The last delivery, or the start of the backlog.
  Clock::time_point progress_time_;
  uint64_t window_size_ = 0;
  std::chrono::duration<double> window_duration_{};
};

}  // namespace tidemark::transport
