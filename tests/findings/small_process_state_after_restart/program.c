#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

static void set_attributes(void) {
  setpriority(PRIO_PROCESS, 0, 19);
  sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0});
  prctl(PR_SET_TIMERSLACK, 7000L);
  prctl(PR_SET_CHILD_SUBREAPER, 1L);
  prctl(PR_SET_THP_DISABLE, 1L, 0L, 0L, 0L);
  setrlimit(RLIMIT_MSGQUEUE, &(struct rlimit){1000, 2000});
}

static void print_attributes(void) {
  int is_subreaper = 0;
  prctl(PR_GET_CHILD_SUBREAPER, &is_subreaper);
  struct rlimit limit;
  getrlimit(RLIMIT_MSGQUEUE, &limit);
  char score[16] = {0};
  read(open("/proc/self/oom_score_adj", O_RDONLY), score, sizeof score - 1);
  printf("result: nice %d, policy %d, slack %d, subreaper %d, huge pages %d, limit %lu %lu, oom %s",
         getpriority(PRIO_PROCESS, 0), sched_getscheduler(0), prctl(PR_GET_TIMERSLACK),
         is_subreaper, prctl(PR_GET_THP_DISABLE, 0L, 0L, 0L, 0L), limit.rlim_cur, limit.rlim_max,
         score);
}

int main(int argument_count, char** arguments) {
  const int descriptor = open("/proc/self/oom_score_adj", O_WRONLY);
  write(descriptor, "900", 3);
  close(descriptor);
  if (strcmp(arguments[1], "before_init") == 0) set_attributes();
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    if (strcmp(arguments[1], "after_commit") == 0) set_attributes();
    wait_for_script(1);
    print_attributes();
  }
  return tdm_finalize_worker();
}
