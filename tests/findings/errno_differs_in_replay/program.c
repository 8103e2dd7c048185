#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  const int saves_errno = strcmp(arguments[argument_count - 1], "saved") == 0;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  for (int step = 0; step < 5; ++step) {
    const FILE* file = fopen("optional_forcing.dat", "r");
    const int saved_errno = errno;
    tdm_wait_barrier();
    if (saves_errno) errno = saved_errno;
    if (file == NULL) perror("optional_forcing.dat");
  }
  tdm_wait_barrier();
  wait_for_script(rank == 0);
  tdm_wait_barrier();
  if (rank == 0) puts("result: finished");
  tdm_finalize_worker();
  return 0;
}
