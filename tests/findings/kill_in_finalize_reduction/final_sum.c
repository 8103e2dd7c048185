/* Each step sums one value per rank. The last sum uses tdm_finalize_worker as its barrier, and rank
 * 0 prints it. Rank 1 is slower than the others, so they wait for it inside tdm_finalize_worker. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  for (int step = 1; step <= 3; ++step) {
    tdm_contribute_value(0, TDM_SUM, step);
    tdm_wait_barrier();
  }
  tdm_contribute_value(0, TDM_SUM, 1000);
  while (rank == 1 && access(argv[1], F_OK) != 0) usleep(20000);
  tdm_finalize_worker();
  double sum;
  tdm_get_reduction(0, TDM_SUM, &sum);
  printf("rank %d: sum %g\n", rank, sum);
  return 0;
}
