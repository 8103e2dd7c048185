/* Usage: program INCREMENT
 * A restartable program in which rank 0 adds INCREMENT to a shared total in each of 100 steps. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  tdm_init_worker(TDM_RESTARTABLE);
  long* total;
  tdm_map_region("total", sizeof *total, (void**)&total);
  while (tdm_get_barrier_count() < 100) {
    if (tdm_get_rank() == 0) *total += atol(argv[1]);
    usleep(40000);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 0) printf("total %ld\n", *total);
  tdm_finalize_worker();
}
