// A restored timer has forgotten its last signal, and a signal that was pending at the checkpoint
// is a copy that belongs to no timer. The library therefore answers timer_getoverrun() itself.
#pragma once

#include <array>
#include <atomic>
#include <csignal>

namespace tidemark {

// Thread-safe and async-signal-safe.
class TimerOverruns {
 public:
  // Reads the counts of the signals that were delivered before the call filter.
  void read_kernel_counts();
  // Precedes the program's handler of `info`, or follows its wait.
  void record_delivery(const siginfo_t& info);
  // 0 follows timer_settime() and timer_delete().
  void set_count(int timer_id, int count);
  int get_count(int timer_id) const;

 private:
  // The timer's identifier is the high half, and its count the low one. A slot is 0 if it is free.
  std::array<std::atomic<uint64_t>, 256> slots_{};
};

inline constinit TimerOverruns timer_overruns;

}  // namespace tidemark
