#include "common/signal_watcher.h"

#include <asio/signal_set.hpp>
#include <csignal>

namespace tidemark {
namespace {

struct sigaction get_signal_action(int signal_number) {
  struct sigaction action {};
  ::sigaction(signal_number, nullptr, &action);
  return action;
}

sigset_t create_signal_set(int signal_number) {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, signal_number);
  return signals;
}

}  // namespace

struct SignalWatcher::State : std::enable_shared_from_this<State> {
  State(asio::io_context& io_context, Handler handler)
      : signals(io_context), on_signal(std::move(handler)) {}

  void await_signal() {
    signals.async_wait([weak_state = weak_from_this()](std::error_code, int signal_number) {
      const std::shared_ptr<State> state = weak_state.lock();
      if (!state) return;
      state->await_signal();
      state->on_signal(signal_number);
    });
  }

  asio::signal_set signals;
  Handler on_signal;
};

SignalWatcher::SignalWatcher(asio::io_context& io_context, const std::vector<int>& signal_numbers,
                             Handler on_signal)
    : state_(std::make_shared<State>(io_context, std::move(on_signal))) {
  for (const int signal_number : signal_numbers) {
    state_->signals.add(signal_number);
    // Without SA_RESTART, which Asio omits, system calls of other threads would fail with EINTR.
    struct sigaction action = get_signal_action(signal_number);
    action.sa_flags |= SA_RESTART;
    ::sigaction(signal_number, &action, nullptr);
    const sigset_t signals = create_signal_set(signal_number);
    ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  }
  state_->await_signal();
}

void reserve_signal(int signal_number) {
  const sigset_t signals = create_signal_set(signal_number);
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  // Linux queues a blocked signal even if it is ignored.
  std::signal(signal_number, SIG_IGN);
}

bool take_reserved_signal(int signal_number) {
  const sigset_t signals = create_signal_set(signal_number);
  const timespec timeout{};
  return ::sigtimedwait(&signals, nullptr, &timeout) == signal_number;
}

bool is_signal_ignored(int signal_number) {
  return get_signal_action(signal_number).sa_handler == SIG_IGN;
}

}  // namespace tidemark
