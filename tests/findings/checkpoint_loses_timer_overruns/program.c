/* Counts the expirations of a timer of 10 ms from its pending signals and their overruns. */
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <time.h>
#include <unistd.h>

enum { kPeriodNs = 10000000, kStepCount = 10, kPeriodsPerStep = 10 };

int main(int argument_count, char** arguments) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGRTMIN);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  tdm_init_worker(0);
  tdm_wait_barrier();
  timer_t timer;
  struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN};
  timer_create(CLOCK_MONOTONIC, &event, &timer);
  timer_settime(timer, 0, &(struct itimerspec){{0, kPeriodNs}, {0, kPeriodNs}}, NULL);
  for (int step = 0; step < kStepCount; ++step) {
    /* An event, like a thread that has run: the next commit takes a checkpoint. */
    if (strcmp(arguments[argument_count - 1], "control") != 0) alarm(0);
    tdm_wait_barrier();
    usleep(kPeriodsPerStep * kPeriodNs / 1000);
  }
  int expiration_count = 0;
  for (siginfo_t info; sigtimedwait(&signals, &info, &(struct timespec){0}) > 0;) {
    expiration_count += 1 + info.si_overrun;
  }
  const int min_count = kStepCount * kPeriodsPerStep - kStepCount;
  printf("%s: %d expirations, expected at least %d\n",
         expiration_count < min_count ? "MISMATCH" : "finished", expiration_count, min_count);
  return tdm_finalize_worker();
}
