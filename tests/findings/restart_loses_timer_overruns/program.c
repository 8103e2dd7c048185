#include <signal.h>
#include <tidemark/tidemark.h>
#include <time.h>

#include "scenarios.h"

enum { kPeriodSeconds = 1000, kOverrunCount = 5 };

int main(void) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGALRM);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  tdm_init_worker(0);
  timer_t timer;
  timer_create(CLOCK_REALTIME, NULL, &timer);
  const struct itimerspec setting = {{kPeriodSeconds, 0},
                                     {time(NULL) - (time_t)kOverrunCount * kPeriodSeconds, 0}};
  timer_settime(timer, TIMER_ABSTIME, &setting, NULL);
  tdm_wait_barrier();
  /* The next commit takes a checkpoint. */
  alarm(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    siginfo_t info;
    sigwaitinfo(&signals, &info);
    printf("result: si_overrun %d, timer_getoverrun %d\n", info.si_overrun,
           timer_getoverrun(timer));
  }
  return tdm_finalize_worker();
}
