// Two periodic timers have five overruns each. The signal of the first is delivered before the
// steps, and that of the second stays pending until they have ended.
#include <signal.h>
#include <time.h>

#include "feature.h"

enum { kPeriodSeconds = 1000, kOverrunCount = 5 };

static timer_t timers[2];

static sigset_t get_signal_set(int index) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGRTMIN + index);
  return signals;
}

static int accept_signal(int index) {
  const sigset_t signals = get_signal_set(index);
  siginfo_t info;
  while (sigwaitinfo(&signals, &info) < 0) continue;
  return info.si_overrun;
}

void prepare_process(void) {
  for (int index = 0; index < 2; ++index) {
    const sigset_t signals = get_signal_set(index);
    sigprocmask(SIG_BLOCK, &signals, NULL);
  }
}

void start_rank(void) {
  for (int index = 0; index < 2; ++index) {
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN + index};
    const struct itimerspec setting = {{kPeriodSeconds, 0},
                                       {time(NULL) - (time_t)kOverrunCount * kPeriodSeconds, 0}};
    REQUIRE(timer_create(CLOCK_REALTIME, &event, &timers[index]) == 0);
    REQUIRE(timer_settime(timers[index], TIMER_ABSTIME, &setting, NULL) == 0);
  }
  REQUIRE(accept_signal(0) == kOverrunCount);
}

void finish_rank(void) {
  REQUIRE(accept_signal(1) == kOverrunCount);
  REQUIRE(timer_getoverrun(timers[0]) == kOverrunCount);
  REQUIRE(timer_getoverrun(timers[1]) == kOverrunCount);
}
