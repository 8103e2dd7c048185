#include "worker/process/termination.h"

#include <fmt/format.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <array>
#include <thread>
#include <utility>

#include "channel/replay_messages.h"
#include "common/posix.h"
#include "interpose/redirection.h"
#include "restart/system/proc_files.h"
#include "worker/process/signal_blocker.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

constexpr auto kShutdownSignalDelay = 500ms;
// It only bounds the wait for a node that hangs.
constexpr auto kMaxDecisionTime = 5s;
constexpr auto kPollInterval = 5ms;

// The application's latest two handlers. Each has its own kernel handler, by which
// to_application_termination_handler() finds the previous one after it was replaced.
std::array<std::atomic<sighandler_t>, 2> handlers;
std::atomic<unsigned> handler_count = 0;
std::atomic<unsigned> termination_count = 0;
std::atomic<void (*)()> termination_callback = nullptr;
std::atomic<bool> is_termination_reported = false;
std::atomic<bool> are_descriptors_disabled = false;

// sigqueue() reports the result of getpid(), which a restore preserves.
bool is_own_termination(const siginfo_t& info) {
  return info.si_code == SI_TIMER || info.si_pid == get_real_process_id() ||
         (info.si_code == SI_QUEUE && info.si_pid == ::getpid());
}

template <size_t Index>
void handle_termination(int signal, siginfo_t* info, void* context) {
  if (!is_own_termination(*info)) count_termination();
  struct sigaction action {};
  action.sa_handler = handlers[Index];
  action.sa_sigaction(signal, info, context);
}

sighandler_t get_wrapper(size_t index) {
  struct sigaction action {};
  action.sa_sigaction = index == 0 ? handle_termination<0> : handle_termination<1>;
  return action.sa_handler;
}

int wrap_sigtimedwait(const sigset_t* signals, siginfo_t* info, const timespec* timeout) {
  siginfo_t own_info{};
  if (info == nullptr) info = &own_info;
  const int signal = ::sigtimedwait(signals, info, timeout);
  if (signal == SIGTERM && !is_own_termination(*info)) count_termination();
  return signal;
}

int wrap_sigwaitinfo(const sigset_t* signals, siginfo_t* info) {
  return wrap_sigtimedwait(signals, info, nullptr);
}

int wrap_sigwait(const sigset_t* signals, int* signal) {
  int result = 0;
  while ((result = wrap_sigwaitinfo(signals, nullptr)) < 0) {
    if (errno != EINTR) return errno;
  }
  *signal = result;
  return 0;
}

// A program that blocks the signal may poll for it. Only a dequeued signal names its sender.
int wrap_sigpending(sigset_t* signals) {
  const int result = ::sigpending(signals);
  if (result != 0 || ::sigismember(signals, SIGTERM) != 1) return result;
  const SignalBlocker signal_blocker;
  const unsigned long mask = to_signal_bit(SIGTERM);
  const timespec no_delay{};
  siginfo_t info{};
  if (call_kernel(SYS_rt_sigtimedwait, &mask, &info, &no_delay, sizeof mask) != SIGTERM) return 0;
  if (!is_own_termination(info)) count_termination();
  // The kernel accepts any si_code if the target is the calling thread's identifier.
  const int thread_id = get_real_thread_id();
  if (info.si_code == SI_TKILL) {
    call_kernel(SYS_rt_tgsigqueueinfo, get_real_process_id(), thread_id, SIGTERM, &info);
  } else {
    call_kernel(SYS_rt_sigqueueinfo, thread_id, SIGTERM, &info);
  }
  return 0;
}

// The kernel then ends the process before any thread can dequeue the signal.
void make_termination_fatal() {
  const KernelSignalAction default_action;
  const unsigned long mask = to_signal_bit(SIGTERM);
  call_kernel(SYS_rt_sigaction, SIGTERM, &default_action, nullptr, sizeof mask);
  call_kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, &mask, nullptr, sizeof mask);
}

// No thread can then read the signal, even if the program blocks it again.
void disable_descriptor(int descriptor, unsigned long mask) {
  if ((mask & to_signal_bit(SIGTERM)) == 0) return;
  make_termination_fatal();
  mask &= ~to_signal_bit(SIGTERM);
  call_kernel(SYS_signalfd4, descriptor, &mask, sizeof mask, 0);
}

int wrap_signalfd(int descriptor, const sigset_t* signals, int flags) {
  // In this order, a concurrent disable_termination_descriptors() cannot miss the descriptor.
  const int result = ::signalfd(descriptor, signals, flags);
  if (result >= 0 && are_descriptors_disabled) disable_descriptor(result, signals->__val[0]);
  return result;
}

}  // namespace

void redirect_signal_waits() {
  static constinit bool is_redirected = false;
  if (std::exchange(is_redirected, true)) return;
  redirect_functions({{"sigwait", wrap_sigwait},
                      {"sigwaitinfo", wrap_sigwaitinfo},
                      {"sigtimedwait", wrap_sigtimedwait},
                      {"sigpending", wrap_sigpending},
                      {"signalfd", wrap_signalfd}});
  if (std::getenv(kAutomaticRestartVariable) != nullptr) disable_termination_descriptors();
}

void wrap_termination_handler() {
  struct sigaction action {};
  check_system_call(::sigaction(SIGTERM, nullptr, &action), "sigaction");
  const sighandler_t handler = action.sa_handler;
  if (handler == SIG_DFL || handler == SIG_IGN) return;
  action.sa_handler = to_kernel_termination_handler(to_application_termination_handler(handler));
  check_system_call(::sigaction(SIGTERM, &action, nullptr), "sigaction");
  request_termination_sender();
}

sighandler_t to_kernel_termination_handler(sighandler_t handler) {
  if (handler == SIG_DFL || handler == SIG_IGN || handler == SIG_ERR) return handler;
  const size_t index = ++handler_count % handlers.size();
  handlers[index] = handler;
  return get_wrapper(index);
}

sighandler_t to_application_termination_handler(sighandler_t handler) {
  for (size_t index = 0; index < handlers.size(); ++index) {
    if (handler == get_wrapper(index)) return handlers[index];
  }
  return handler;
}

void request_termination_sender() {
  struct sigaction action {};
  if (::sigaction(SIGTERM, nullptr, &action) != 0 || (action.sa_flags & SA_SIGINFO) != 0 ||
      to_application_termination_handler(action.sa_handler) == action.sa_handler) {
    return;
  }
  action.sa_flags |= SA_SIGINFO;
  ::sigaction(SIGTERM, &action, nullptr);
}

unsigned get_termination_count() { return termination_count; }

void count_termination() {
  ++termination_count;
  if (const auto callback = termination_callback.load()) callback();
}

void set_termination_callback(void (*callback)()) { termination_callback = callback; }

void kill_worker_unless_job_stops(const std::atomic<StopScope>& stop_scope) {
  for (auto time = 0ms; time < kMaxDecisionTime; time += kPollInterval) {
    const StopScope scope = stop_scope;
    if (scope == StopScope::job) return;
    if (scope == StopScope::node || (scope == StopScope::none && time >= kShutdownSignalDelay))
      break;
    const timespec interval{0, std::chrono::nanoseconds(kPollInterval).count()};
    call_kernel(SYS_nanosleep, &interval, nullptr);
  }
  call_kernel(SYS_kill, get_real_process_id(), SIGKILL);
}

void kill_worker_if_terminated() {
  if (termination_count == 0) return;
  make_termination_fatal();
  call_kernel(SYS_kill, get_real_process_id(), SIGTERM);
}

bool take_unreported_termination(const std::atomic<StopScope>& stop_scope) {
  if (termination_count == 0 || is_termination_reported) return false;
  if (stop_scope == StopScope::none) wait_for_node_shutdown();
  return stop_scope == StopScope::none && !is_termination_reported.exchange(true);
}

void wait_for_node_shutdown() { std::this_thread::sleep_for(kShutdownSignalDelay); }

void disable_termination_descriptors() {
  are_descriptors_disabled = true;
  for_each_numeric_entry("/proc/self/fdinfo", [](int descriptor) {
    for_each_line(fmt::format("/proc/self/fdinfo/{}", descriptor).c_str(),
                  [&](std::string_view line) {
                    if (take_word(line) == "sigmask:")
                      disable_descriptor(descriptor, parse_integer(take_word(line), 16));
                  });
  });
}

}  // namespace tidemark
