// The log cannot name the instruction at which a signal has arrived, but it can name a wait of the
// initial thread that another process's signal has ended. A replay sends that signal again there.
#pragma once

#include <cerrno>
#include <csignal>
#include <cstdint>

namespace tidemark {

// Covers a sleep or a wait for signals, on any thread.
class SignalWait {
 public:
  // The kernel stores the rest of an interrupted sleep in `remaining_time`, which may be null.
  explicit SignalWait(timespec* remaining_time);
  SignalWait(const SignalWait&) = delete;
  SignalWait& operator=(const SignalWait&) = delete;
  ~SignalWait();

  // Returns the result of `execute()`, unless a logged signal's handler ends the wait before that.
  template <class Function>
  long run_wait(Function&& execute) {
    return try_repeat_interruption() ? -EINTR : execute();
  }
  // For a signal that has ended the wait.
  void log_signal(const siginfo_t& info) const;

 private:
  bool try_repeat_interruption();

  timespec* remaining_time_;
  bool is_logged_;
};

// Precedes each logged call, from which the waits are counted.
void reset_wait_count();
int64_t get_wait_count();
// Sends a logged signal to the initial thread, unless `may_be_pending` and its number is pending.
void send_repeated_signal(const siginfo_t& info, bool may_be_pending);
// Whether the replay has sent `signal`. It returns true only once.
bool take_repeated_signal(int signal);
// Precedes the application's handler of an asynchronous signal. Returns whether it has ended a
// wait.
bool log_wait_interruption(const siginfo_t& info, const void* context);

}  // namespace tidemark
