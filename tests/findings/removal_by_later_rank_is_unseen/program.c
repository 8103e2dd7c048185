/* Ranks 2 and 3 start on one host. The setup of rank 2 creates "local/incomplete", after the start
 * of rank 3 if there is an argument. Rank 3 removes it later. */
#include <stdio.h>
#include <stdlib.h>

#include "stop_file.h"

int main(int argument_count, char** arguments) {
  (void)arguments;
  const int rank = atoi(getenv("TIDEMARK_RANK"));
  if (rank == 3 && argument_count > 1) fclose(fopen("local/started", "w"));
  if (rank == 2) {
    while (argument_count > 1 && access("local/started", F_OK) != 0) usleep(20000);
    fclose(fopen("local/incomplete", "w"));
  }
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (rank == 3 && remove("local/incomplete") != 0) return 3;
  tdm_wait_barrier();
  if (rank == 0) fclose(fopen("removed", "w"));
  wait_for_stop_file();
  tdm_finalize_worker();
}
