/* Usage: write_files DIRECTORY FILE_COUNT
 * Each rank writes FILE_COUNT small files of its own, 100 per step, and then only passes barriers.
 */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  tdm_init_worker(0);
  for (int index = 1; index <= atoi(argv[2]); ++index) {
    char path[4096];
    snprintf(path, sizeof path, "%s/field_%d_%d", argv[1], tdm_get_rank(), index);
    FILE* file = fopen(path, "w");
    if (file == NULL || fprintf(file, "%d\n", index) < 0 || fclose(file) != 0)
      return perror(path), 8;
    if (index % 100 == 0) tdm_wait_barrier();
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) printf("WRITTEN\n"), fflush(stdout);
  for (int step = 0; step < 3000; ++step) usleep(50000), tdm_wait_barrier();
  tdm_finalize_worker();
}
