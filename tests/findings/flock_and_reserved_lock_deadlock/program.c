/* Usage: program IS_FLOCK_OUTER. Each rank appends 4 numbered records to one file. All ranks take
 * the file's flock and the counter's lock in the same order. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  const int is_flock_outer = atoi(arguments[1]);
  tdm_init_worker(0);
  long* counter = NULL;
  tdm_map_region("counter", sizeof *counter, (void**)&counter);
  const int descriptor = open("records.txt", O_WRONLY | O_CREAT | O_APPEND, 0600);
  for (int step = 0; step < 4; ++step) {
    tdm_wait_barrier();
    /* Rank 1 is the first to take the locks. */
    if (tdm_get_rank() != 1) usleep(200000);
    if (is_flock_outer) flock(descriptor, LOCK_EX);
    tdm_acquire_lock(0);
    if (!is_flock_outer) flock(descriptor, LOCK_EX);
    dprintf(descriptor, "%ld\n", ++*counter);
    if (tdm_get_rank() == 1 && step == 2) {
      puts("READY");
      sleep(2);
    }
    tdm_release_lock(0);
    flock(descriptor, LOCK_UN);
  }
  tdm_finalize_worker();
  return 0;
}
