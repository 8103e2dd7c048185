#pragma once

#include <csignal>
#include <initializer_list>

#include "restart/system/raw_system_call.h"

namespace tidemark {

// Defers the calling thread's asynchronous signals. Their handlers may access shared memory, which
// would deadlock while the thread holds the worker's mutex or is inside malloc(). It bypasses the
// call filter, and leaves that filter's SIGSYS unblocked.
class SignalBlocker {
 public:
  SignalBlocker() {
    sigset_t signals;
    ::sigfillset(&signals);
    for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGSYS})
      ::sigdelset(&signals, signal);
    call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, &signals, &previous_signals_, kKernelSetSize);
  }
  SignalBlocker(const SignalBlocker&) = delete;
  SignalBlocker& operator=(const SignalBlocker&) = delete;
  ~SignalBlocker() {
    call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &previous_signals_, nullptr, kKernelSetSize);
  }

  const sigset_t& get_previous_signals() const { return previous_signals_; }

 private:
  static constexpr size_t kKernelSetSize = sizeof(unsigned long);

  sigset_t previous_signals_{};
};

}  // namespace tidemark
