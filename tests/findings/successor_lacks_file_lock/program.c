/* Rank 1 holds a flock, and creates the file "restarted" once it continues in a new process. */
#include <fcntl.h>
#include <sys/file.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  tdm_wait_barrier();
  if (rank == 1) flock(open("output", O_RDWR | O_CREAT, 0666), LOCK_EX);
  tdm_wait_barrier();
  if (rank == 1) {
    puts("ready");
    fflush(stdout);
    while (tdm_get_restart_count() == 0 && access(getenv("CONTINUE_PATH"), F_OK) != 0)
      usleep(10000);
    creat("restarted", 0666);
    wait_for_script(0);
  }
  tdm_wait_barrier();
  if (rank == 0) puts("result: finished");
  return tdm_finalize_worker();
}
