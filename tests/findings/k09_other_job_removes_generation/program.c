/* Stores argv[1] in each page of a region. It passes argv[2] barriers at once, and then one every
 * 50 ms until the file argv[3] exists. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  tdm_init_worker(TDM_RESTARTABLE);
  const int rank = tdm_get_rank();
  long* grid;
  tdm_map_region("grid", (size_t)tdm_get_worker_count() << 20, (void**)&grid);
  if (rank == 0 && tdm_get_barrier_count() > 0)
    printf("resumed job %ld\n", grid[0]), fflush(stdout);
  for (int page = 0; page < 256; ++page) grid[(rank * 256 + page) * 512] = atol(argv[1]);
  while (tdm_get_barrier_count() < (uint64_t)atol(argv[2])) tdm_wait_barrier();
  if (rank == 0) puts("running"), fflush(stdout);
  for (double is_done = 0; is_done == 0; tdm_get_reduction(0, TDM_SUM, &is_done)) {
    usleep(50000);
    tdm_contribute_value(0, TDM_SUM, access(argv[3], F_OK) == 0);
    tdm_wait_barrier();
  }
  return tdm_finalize_worker();
}
