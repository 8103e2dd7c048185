/* Rank 1 writes and closes "local/result", which has 40 MiB. */
#include <stdio.h>

#include "stop_file.h"

int main(void) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 1) {
    FILE* file = fopen("local/result", "w");
    if (file == NULL || fseek(file, 40 << 20, SEEK_SET) != 0) return 3;
    if (fputs("depth 3\n", file) < 0 || fclose(file) != 0) return 3;
  }
  wait_for_stop_file();
  tdm_finalize_worker();
}
