/* Usage: program INCREMENT
 * Each rank adds INCREMENT to its element in each step, until the file "stop" exists. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const long increment = atol(argv[1]);
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(TDM_RESTARTABLE);
  const int rank = tdm_get_rank(), worker_count = tdm_get_worker_count();
  printf("rank %d starts with increment %ld\n", rank, increment);
  long* values;
  tdm_map_region("values", worker_count * sizeof *values, (void**)&values);
  for (double should_stop = 0; should_stop == 0; tdm_get_reduction(0, TDM_SUM, &should_stop)) {
    values[rank] += increment;
    usleep(40000);
    tdm_contribute_value(0, TDM_SUM, access("stop", F_OK) == 0);
    tdm_wait_barrier();
  }
  if (rank == 0) {
    long total = 0;
    for (int index = 0; index < worker_count; ++index) total += values[index];
    const long expected = increment * worker_count * (long)tdm_get_barrier_count();
    printf("increment %ld: %s total %ld, expected %ld\n", increment,
           total == expected ? "correct" : "WRONG", total, expected);
  }
  tdm_finalize_worker();
}
