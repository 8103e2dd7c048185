#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <time.h>
#include <unistd.h>

#include "rank_failure.h"

int main(int argument_count, char** arguments) {
  const int is_absolute = strcmp(arguments[1], "control") != 0;
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGALRM);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  tdm_init_worker(0);
  wait_for_node_failure();
  timer_t timer;
  struct itimerspec setting = {0};
  if (is_absolute) clock_gettime(CLOCK_MONOTONIC, &setting.it_value);
  setting.it_value.tv_sec += 1;
  CHECK(timer_create(CLOCK_MONOTONIC, NULL, &timer) == 0);
  CHECK(timer_settime(timer, is_absolute ? TIMER_ABSTIME : 0, &setting, NULL) == 0);
  while (sigwaitinfo(&signals, NULL) != SIGALRM) {
  }
  if (is_rank_one()) puts("RESULT expired");
  fflush(stdout);
  tdm_finalize_worker();
}
