// The signals that are pending at a checkpoint, with their order and values.
#pragma once

#include <csignal>
#include <vector>

namespace tidemark {

// Its functions run in the handler of kSuspendSignal, which blocks the other signals.
class PendingSignals {
 public:
  // Only the initial thread may use `process`, while the other threads are suspended.
  enum class Queue { thread, process };

  explicit PendingSignals(Queue queue) : queue_(queue) {}

  // Moves the signals from the kernel's queue to this object. The kernel prefers the thread's
  // queue, so that must be taken first.
  void take_signals();
  // Appends copies to the kernel's queue.
  void send_signals(bool is_restored) const;

 private:
  void send_copies(const std::vector<siginfo_t>& signals) const;

  Queue queue_;
  std::vector<siginfo_t> signals_;
  // These stay in the kernel's queue, where their timers count overruns.
  std::vector<siginfo_t> timer_signals_;
};

}  // namespace tidemark
