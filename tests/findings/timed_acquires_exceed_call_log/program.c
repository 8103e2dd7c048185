/* Rank 1 polls a lock that rank 0 holds until the file "release" exists. It reports when it has
 * made argv[1] attempts, prints their total and the last of argv[2] clock readings, and waits for
 * the file "continue". */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <time.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  tdm_init_worker(0);
  if (tdm_get_rank() == 0) tdm_acquire_lock(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    while (access("release", F_OK) != 0) usleep(20000);
    tdm_release_lock(0);
  } else if (tdm_get_rank() == 1) {
    long attempt_count = 0;
    while (tdm_try_acquire_lock(0, 0) == TDM_TIMED_OUT) {
      if (++attempt_count == atol(argv[1])) puts("polling"), fflush(stdout);
    }
    struct timespec time = {0};
    for (long count = atol(argv[2]); count > 0; --count) timespec_get(&time, TIME_UTC);
    printf("acquired after %ld attempts at %ld\n", attempt_count, time.tv_nsec), fflush(stdout);
    while (access("continue", F_OK) != 0) usleep(20000);
    tdm_release_lock(0);
  }
  return tdm_finalize_worker();
}
