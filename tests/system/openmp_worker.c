// Prints "RANK CORE_COUNT FIRST_CORE" for the affinity mask of each OpenMP thread. With an
// argument, rank 0 is killed once before its first parallel region.
#define _GNU_SOURCE
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <tidemark/tidemark.h>

enum { kMaxThreadCount = CPU_SETSIZE };

int main(int argument_count, char** arguments) {
  (void)arguments;
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (argument_count > 1 && tdm_get_rank() == 0 && tdm_get_restart_count() == 0) raise(SIGKILL);
  static cpu_set_t masks[kMaxThreadCount];
  int thread_count = 0;
#pragma omp parallel
#pragma omp critical
  sched_getaffinity(0, sizeof(cpu_set_t), &masks[thread_count++]);
  for (int index = 0; index < thread_count; ++index) {
    int first_core = 0;
    while (!CPU_ISSET(first_core, &masks[index])) ++first_core;
    printf("%u %d %d\n", (unsigned)tdm_get_rank(), CPU_COUNT(&masks[index]), first_core);
  }
  tdm_wait_barrier();
  return tdm_finalize_worker();
}
