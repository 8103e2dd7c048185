#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <tidemark/tidemark.h>
#include <time.h>
#include <unistd.h>

#include "rank_failure.h"

static void count_sample(int signal_number) {}

int main(int argument_count, char** arguments) {
  struct itimerval setting = {.it_interval = {0, 10000}, .it_value = {0, 10000}};
  signal(SIGPROF, count_sample);
  CHECK(setitimer(ITIMER_PROF, &setting, NULL) == 0);
  timerclear(&setting.it_value);
  if (strcmp(arguments[1], "control") == 0) timerclear(&setting.it_interval);
  CHECK(setitimer(ITIMER_PROF, &setting, NULL) == 0);
  signal(SIGPROF, SIG_DFL);
  tdm_init_worker(0);
  wait_for_node_failure();
  for (const clock_t start = clock(); clock() - start < CLOCKS_PER_SEC / 4;) {
  }
  if (is_rank_one()) puts("RESULT done");
  tdm_finalize_worker();
}
