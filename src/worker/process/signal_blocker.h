#pragma once

#include <csignal>
#include <initializer_list>

#include "restart/system/raw_system_call.h"

namespace tidemark {

inline constexpr size_t kKernelSignalSetSize = sizeof(unsigned long);

// For the calling thread. It bypasses the call filter, and leaves that filter's SIGSYS unblocked.
inline void block_asynchronous_signals(sigset_t* previous_signals = nullptr) {
  sigset_t signals;
  ::sigfillset(&signals);
  for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGSYS}) ::sigdelset(&signals, signal);
  call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, &signals, previous_signals, kKernelSignalSetSize);
}

// Defers the calling thread's asynchronous signals. Their handlers may access shared memory, which
// would deadlock while the thread holds the worker's mutex or is inside malloc().
class SignalBlocker {
 public:
  SignalBlocker() { block_asynchronous_signals(&previous_signals_); }
  SignalBlocker(const SignalBlocker&) = delete;
  SignalBlocker& operator=(const SignalBlocker&) = delete;
  ~SignalBlocker() {
    call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &previous_signals_, nullptr, kKernelSignalSetSize);
  }

  const sigset_t& get_previous_signals() const { return previous_signals_; }

 private:
  sigset_t previous_signals_{};
};

}  // namespace tidemark
