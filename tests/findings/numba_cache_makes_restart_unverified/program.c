/* Rank 1 writes and closes the file of its argument, as Numba does for `cache=True`. */
#include <stdio.h>

#include "stop_file.h"

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 1 && argument_count > 1) {
    FILE* file = fopen(arguments[1], "w");
    if (file == NULL || fputs("index\n", file) < 0 || fclose(file) != 0) return 3;
  }
  wait_for_stop_file();
  tdm_finalize_worker();
}
