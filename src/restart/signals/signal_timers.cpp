#include "restart/signals/signal_timers.h"

#include <sys/time.h>

#include <ctime>

#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

// Returns -1, which the kernel refuses, for a signal that no interval timer sends.
int get_interval_timer(int signal) {
  switch (signal) {
    case SIGALRM:
      return ITIMER_REAL;
    case SIGVTALRM:
      return ITIMER_VIRTUAL;
    case SIGPROF:
      return ITIMER_PROF;
    default:
      return -1;
  }
}

// An interval timer's setting has the same layout, with microseconds.
itimerspec read_timer_setting(const siginfo_t& info) {
  static_assert(sizeof(itimerspec) == sizeof(itimerval));
  itimerspec setting{};
  if (info.si_code == SI_TIMER) {
    call_kernel(SYS_timer_gettime, info.si_timerid, &setting);
  } else {
    call_kernel(SYS_getitimer, get_interval_timer(info.si_signo), &setting);
  }
  return setting;
}

}  // namespace

bool has_periodic_timer(const siginfo_t& info) {
  const timespec interval = read_timer_setting(info).it_interval;
  return interval.tv_sec != 0 || interval.tv_nsec != 0;
}

void restart_timer_interval(const siginfo_t& info) {
  itimerspec setting = read_timer_setting(info);
  setting.it_value = setting.it_interval;
  if (info.si_code == SI_TIMER) {
    call_kernel(SYS_timer_settime, info.si_timerid, 0, &setting, nullptr);
  } else {
    call_kernel(SYS_setitimer, get_interval_timer(info.si_signo), &setting, nullptr);
  }
}

}  // namespace tidemark
