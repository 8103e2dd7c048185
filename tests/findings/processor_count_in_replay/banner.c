/* Each rank prints the number of processors that it may use, as omp_get_num_procs() and
 * os.sched_getaffinity() find it. */
#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  cpu_set_t processors;
  sched_getaffinity(0, sizeof processors, &processors);
  printf("rank %d has %d processors\n", tdm_get_rank(), CPU_COUNT(&processors));
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    puts("READY");
    while (access("continue", F_OK) != 0) usleep(20000);
  }
  tdm_finalize_worker();
}
