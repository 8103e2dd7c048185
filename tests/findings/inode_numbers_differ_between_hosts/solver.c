// Usage: solver INPUT FOPEN_MODE. Keeps INPUT open, and reads one number per step.
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  long* sums;
  tdm_map_region("sums", 4096, (void**)&sums);
  FILE* input = fopen(arguments[1], arguments[2]);
  if (input == NULL) return 3;
  setvbuf(input, NULL, _IONBF, 0);
  for (int step = 0; step < 6; ++step) {
    long rain = 0;
    if (fscanf(input, "%ld", &rain) != 1) return 4;
    sums[rank] += rain;
    if (rank == 1) printf("step %d\n", step);
    usleep(step == 3 ? 1000000 : 50000);
    tdm_wait_barrier();
  }
  if (rank == 0) printf("sum %ld\n", sums[0] + sums[1] + sums[2]);
  tdm_finalize_worker();
}
