/* Ranks 2 and 3 start on one host. Both open "local/result", and each writes its own line at its
 * own offset. With an argument, rank 2 writes both lines. */
#include <stdio.h>

#include "stop_file.h"

int main(int argument_count, char** arguments) {
  (void)arguments;
  tdm_init_worker(0);
  const int rank = tdm_get_rank(), has_one_writer = argument_count > 1;
  FILE* file = rank == 2 || (rank == 3 && !has_one_writer) ? fopen("local/result", "w") : NULL;
  tdm_wait_barrier();
  if (file != NULL) {
    fseek(file, (rank - 2) * 8, SEEK_SET);
    fprintf(file, "depth %d\n%s", rank, has_one_writer ? "depth 3\n" : "");
    if (fclose(file) != 0) return 3;
  }
  wait_for_stop_file();
  tdm_finalize_worker();
}
