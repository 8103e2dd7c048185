// The signals that are pending at a checkpoint, with their order and values.
#pragma once

#include <atomic>
#include <chrono>
#include <csignal>
#include <optional>
#include <vector>

namespace tidemark {

// The signals that a restore has made pending.
inline constinit std::atomic<unsigned long> restored_signal_mask = 0;

// Its functions run in the handler of kSuspendSignal, which blocks the other signals.
class PendingSignals {
 public:
  // Only the initial thread may use `process`, while the other threads are suspended.
  enum class Queue { thread, process };

  explicit PendingSignals(Queue queue) : queue_(queue) {}

  // Moves the signals from the kernel's queue to this object. The kernel prefers the thread's
  // queue, so that must be taken first.
  void take_signals();
  // Appends the signals to the kernel's queue.
  void send_signals(bool is_restored) const;

 private:
  struct Signal {
    siginfo_t info;
    // Of the periodic POSIX timer that has sent it.
    std::optional<std::chrono::nanoseconds> next_expiration;
  };

  unsigned long read_pending_mask() const;
  // Returns false if `info` has become an overrun of an earlier signal.
  bool add_signal(const siginfo_t& info);

  Queue queue_;
  std::vector<Signal> signals_;
};

}  // namespace tidemark
