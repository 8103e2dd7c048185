#include <sys/time.h>

#include <array>
#include <atomic>
#include <csignal>
#include <ctime>
#include <thread>

#include "common/check.h"
#include "restart/image/process_image.h"
#include "restart/system/raw_system_call.h"
#include "restart_image/program/scenarios.h"

namespace tidemark::test {
namespace {

std::array<std::atomic<int>, NSIG> signal_counts{};

void count_signal(int signal) { ++signal_counts[signal]; }

void change_mask(int operation, int signal) {
  sigset_t signals{};
  ::sigaddset(&signals, signal);
  ::pthread_sigmask(operation, &signals, nullptr);
}

void keep_signal_state() {
  static std::array<char, 65536> alternate_stack;
  stack_t stack{.ss_sp = alternate_stack.data(), .ss_size = alternate_stack.size()};
  ::sigaltstack(&stack, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  for (const int signal : {SIGUSR1, SIGUSR2, SIGHUP}) std::signal(signal, count_signal);
  change_mask(SIG_BLOCK, SIGUSR2);
  change_mask(SIG_BLOCK, SIGHUP);
  std::raise(SIGUSR2);
  ::kill(::getpid(), SIGHUP);
  continue_in_new_process();
  for (const int signal : {SIGPIPE, SIGUSR1}) call_kernel(SYS_kill, get_real_process_id(), signal);
  TIDEMARK_CHECK(signal_counts[SIGUSR1] == 1 && signal_counts[SIGUSR2] == 0);
  change_mask(SIG_UNBLOCK, SIGUSR2);
  change_mask(SIG_UNBLOCK, SIGHUP);
  TIDEMARK_CHECK(signal_counts[SIGUSR2] == 1 && signal_counts[SIGHUP] == 1);
  ::sigaltstack(nullptr, &stack);
  TIDEMARK_CHECK(stack.ss_sp == alternate_stack.data());
}

timer_t start_timer(int signal, uintptr_t value, timespec delay) {
  sigevent event{.sigev_value = {.sival_ptr = reinterpret_cast<void*>(value)},
                 .sigev_signo = signal,
                 .sigev_notify = SIGEV_SIGNAL};
  timer_t timer{};
  const itimerspec setting{.it_value = delay};
  TIDEMARK_CHECK(::timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
  TIDEMARK_CHECK(::timer_settime(timer, 0, &setting, nullptr) == 0);
  return timer;
}

// The short timers expire before or after the save; each signal is accepted once either way.
void keep_timers() {
  change_mask(SIG_BLOCK, SIGALRM);
  change_mask(SIG_BLOCK, SIGUSR1);
  const timer_t library_timer = start_timer(SIGURG, kLibraryTimerValue, {.tv_sec = 1000});
  const timer_t long_timer = start_timer(SIGUSR2, 0, {.tv_sec = 1000});
  start_timer(SIGUSR1, 0, {.tv_nsec = 100'000'000});
  ::ualarm(100'000, 0);
  continue_in_new_process();
  itimerspec setting{};
  TIDEMARK_CHECK(::timer_gettime(library_timer, &setting) == -1);
  TIDEMARK_CHECK(::timer_gettime(long_timer, &setting) == 0 && setting.it_value.tv_sec > 500);
  for (const int signal : {SIGALRM, SIGUSR1}) {
    sigset_t signals{};
    ::sigaddset(&signals, signal);
    const timespec no_delay{};
    TIDEMARK_CHECK(::sigwaitinfo(&signals, nullptr) == signal);
    TIDEMARK_CHECK(::sigtimedwait(&signals, nullptr, &no_delay) == -1);
  }
}

// The restored vDSO has none of the kernel's data, as if it came from another kernel.
void read_clocks() {
  for (int cycle = 0; cycle < 2; ++cycle) {
    continue_in_new_process();
    timespec start{};
    call_kernel(SYS_clock_gettime, CLOCK_REALTIME_COARSE, &start);
    timespec now{};
    timeval day_time{};
    TIDEMARK_CHECK(::clock_gettime(CLOCK_REALTIME_COARSE, &now) == 0 && now.tv_sec >= start.tv_sec);
    TIDEMARK_CHECK(::gettimeofday(&day_time, nullptr) == 0 && day_time.tv_sec >= start.tv_sec);
    TIDEMARK_CHECK(std::time(nullptr) >= start.tv_sec);
    TIDEMARK_CHECK(::clock_getres(CLOCK_MONOTONIC, &now) == 0 && now.tv_nsec > 0);
  }
}

}  // namespace

Scenarios get_signal_scenarios() {
  return {{"keep_signal_state", keep_signal_state},
          {"keep_timers", keep_timers},
          {"read_clocks", read_clocks}};
}

}  // namespace tidemark::test
