#pragma once

#include <csignal>
#include <initializer_list>

namespace tidemark {

// Defers the calling thread's asynchronous signals. Their handlers may access shared memory, which
// would deadlock while the thread holds the worker's mutex or is inside malloc().
class SignalBlocker {
 public:
  SignalBlocker() {
    sigset_t signals;
    ::sigfillset(&signals);
    for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE}) ::sigdelset(&signals, signal);
    ::pthread_sigmask(SIG_BLOCK, &signals, &previous_signals_);
  }
  SignalBlocker(const SignalBlocker&) = delete;
  SignalBlocker& operator=(const SignalBlocker&) = delete;
  ~SignalBlocker() { ::pthread_sigmask(SIG_SETMASK, &previous_signals_, nullptr); }

  const sigset_t& get_previous_signals() const { return previous_signals_; }

 private:
  sigset_t previous_signals_;
};

}  // namespace tidemark
