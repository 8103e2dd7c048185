/* Rank 1 writes a file in the directory of its argument, or else in TMPDIR, and renames it. */
#include <stdio.h>
#include <stdlib.h>

#include "stop_file.h"

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 1) {
    char path[4096];
    snprintf(path, sizeof path, "%s/partial", argument_count > 1 ? arguments[1] : getenv("TMPDIR"));
    FILE* file = fopen(path, "w");
    if (file == NULL || fputs("depth 3\n", file) < 0 || fclose(file) != 0) return 3;
    if (rename(path, "local/results/depth") != 0) return 4;
  }
  wait_for_stop_file();
  tdm_finalize_worker();
}
