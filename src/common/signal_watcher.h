#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <memory>
#include <vector>

namespace tidemark {

// Calls a handler on the thread of an event loop for each delivery of the given signals. Any number
// of watchers, on any event loops, may watch one signal.
class SignalWatcher {
 public:
  // The handler may destroy the watcher, and is not called afterwards.
  using Handler = std::function<void(int signal_number)>;

  SignalWatcher(asio::io_context& io_context, const std::vector<int>& signal_numbers,
                Handler on_signal);
  SignalWatcher(const SignalWatcher&) = delete;
  SignalWatcher& operator=(const SignalWatcher&) = delete;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Keeps the signal pending in this process, and makes child processes ignore it. Must precede the
// creation of threads.
void reserve_signal(int signal_number);
// Returns whether the reserved signal was pending, which it then no longer is.
bool take_reserved_signal(int signal_number);

// Returns whether the action of the signal is SIG_IGN, as that of SIGHUP is under nohup.
bool is_signal_ignored(int signal_number);

}  // namespace tidemark
