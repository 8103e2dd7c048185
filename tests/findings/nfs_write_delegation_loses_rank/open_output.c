/* Each rank keeps its own output file open for reading and writing, as Fortran and HDF5 do. It
 * writes one line in each of 20 steps. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  char path[32];
  snprintf(path, sizeof path, "output.%d", tdm_get_rank());
  FILE* file = fopen(path, "w+");
  if (file == NULL) return 3;
  for (int step = 1; step <= 20; ++step) {
    usleep(200000);
    if (fprintf(file, "%d\n", step) < 0 || fflush(file) != 0) return 3;
    tdm_wait_barrier();
    if (tdm_get_rank() == 0) printf("STEP %d\n", step), fflush(stdout);
  }
  if (fclose(file) != 0) return 3;
  tdm_finalize_worker();
}
