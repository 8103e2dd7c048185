/* Ranks 2 and 3 start on one host. Rank 2 writes "local/result", and the rank in the argument
 * removes it. */
#include <stdio.h>
#include <stdlib.h>

#include "stop_file.h"

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 3;
  tdm_init_worker(0);
  if (tdm_get_rank() == 2) {
    FILE* file = fopen("local/result", "w");
    if (file == NULL || fputs("depth 3\n", file) < 0 || fclose(file) != 0) return 3;
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == atoi(arguments[1]) && remove("local/result") != 0) return 3;
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) fclose(fopen("removed", "w"));
  wait_for_stop_file();
  tdm_finalize_worker();
}
