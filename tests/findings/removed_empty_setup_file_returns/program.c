/* Ranks 2 and 3 start on one host. Their setups write the argument to "local/incomplete", which
 * rank 3 removes later. */
#include <stdio.h>
#include <stdlib.h>

#include "stop_file.h"

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 3;
  const int rank = atoi(getenv("TIDEMARK_RANK"));
  if (rank == 2 || rank == 3) {
    FILE* const file = fopen("local/incomplete", "w");
    if (file == NULL || fputs(arguments[1], file) < 0 || fclose(file) != 0) return 3;
  }
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (rank == 3 && remove("local/incomplete") != 0) return 3;
  tdm_wait_barrier();
  if (rank == 0) fclose(fopen("removed", "w"));
  wait_for_stop_file();
  tdm_finalize_worker();
}
