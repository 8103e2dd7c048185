#include <stdio.h>
#include <sys/resource.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  struct rlimit limit;
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = atoi(arguments[1]);
  setrlimit(RLIMIT_NOFILE, &limit);
  tdm_wait_barrier();
  wait_for_script(tdm_get_rank() == 1);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) puts("result: finished");
  return tdm_finalize_worker();
}
