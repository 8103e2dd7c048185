/* Usage: write_files FILE_COUNT
 * In each of two rounds, each rank writes FILE_COUNT small files of its own, 100 per step. The
 * ranks then pass barriers until the file continue_ROUND exists. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  tdm_init_worker(0);
  char path[64];
  for (int round = 1; round <= 2; ++round) {
    for (int index = 1; index <= atoi(argv[1]); ++index) {
      snprintf(path, sizeof path, "out/field_%d_%d_%d", tdm_get_rank(), round, index);
      FILE* file = fopen(path, "w");
      if (file == NULL || fprintf(file, "%d\n", index) < 0 || fclose(file) != 0)
        return perror(path), 8;
      if (index % 100 == 0) tdm_wait_barrier();
    }
    tdm_wait_barrier();
    if (tdm_get_rank() == 0) printf("ROUND %d\n", round), fflush(stdout);
    snprintf(path, sizeof path, "continue_%d", round);
    for (double has_file = 0; has_file == 0; tdm_get_reduction(0, TDM_MINIMUM, &has_file)) {
      usleep(100000);
      tdm_contribute_value(0, TDM_MINIMUM, access(path, F_OK) == 0);
      tdm_wait_barrier();
    }
  }
  tdm_finalize_worker();
}
