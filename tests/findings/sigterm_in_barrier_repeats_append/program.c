/* Rank 1 waits at a barrier or for a lock (argv[1]) with a buffered line. SIGTERM calls exit(). */
#include <signal.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  const int uses_lock = strcmp(arguments[argument_count - 1], "lock") == 0;
  signal(SIGTERM, exit);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  FILE* const file = rank == 1 ? fopen("lines.txt", "a") : NULL;
  if (rank == 1) fputs("one\n", file);
  if (rank == 0) tdm_acquire_lock(0);
  tdm_wait_barrier();
  if (rank == 0) wait_for_script(1), tdm_release_lock(0);
  if (rank == 1 && uses_lock) tdm_acquire_lock(0), tdm_release_lock(0);
  tdm_wait_barrier();
  if (rank == 1) fputs("two\n", file), puts("result: finished");
  return tdm_finalize_worker();
}
