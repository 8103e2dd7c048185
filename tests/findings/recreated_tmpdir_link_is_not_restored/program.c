/* Rank 1 empties TMPDIR by creating it again, writes a file there, and tests it after the failure.
 */
#include <stdio.h>
#include <stdlib.h>

#include "stop_file.h"

int main(void) {
  tdm_init_worker(0);
  char path[4096];
  snprintf(path, sizeof path, "%s/depth.txt", getenv("TMPDIR"));
  if (tdm_get_rank() == 1) {
    if (system("rm -rf \"$TMPDIR\" && mkdir \"$TMPDIR\"") != 0) return 3;
    FILE* file = fopen(path, "w");
    if (file == NULL || fputs("depth 3\n", file) < 0 || fclose(file) != 0) return 3;
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    puts("READY");
    fflush(stdout);
  }
  wait_for_stop_file();
  if (tdm_get_rank() == 1)
    printf("the file %s\n", access(path, F_OK) == 0 ? "exists" : "is missing");
  return tdm_finalize_worker();
}
