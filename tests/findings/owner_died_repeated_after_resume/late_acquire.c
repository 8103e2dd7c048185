/* Rank 1 is killed while it holds lock 1. Rank 0 acquires that lock before barrier 4, once the file
 * "acquire" exists, and again at the end. */
#include <signal.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void print_acquire_status(const char* label) {
  printf("%s acquire: %s\n", label, tdm_acquire_lock(1) == TDM_OWNER_DIED ? "OWNER_DIED" : "OK");
  tdm_release_lock(1);
}

int main(void) {
  tdm_init_worker(TDM_RESTARTABLE);
  if (tdm_get_rank() == 1 && tdm_get_barrier_count() == 0 && tdm_get_restart_count() == 0) {
    tdm_acquire_lock(1);
    tdm_acquire_lock(2);
    tdm_release_lock(2);
    raise(SIGKILL);
  }
  for (double should_stop = 0; should_stop == 0; tdm_get_reduction(0, TDM_SUM, &should_stop)) {
    if (tdm_get_rank() == 0 && tdm_get_barrier_count() == 3) {
      puts("waiting");
      while (access("acquire", F_OK) != 0) usleep(10000);
      print_acquire_status("first");
    }
    usleep(50000);
    tdm_contribute_value(0, TDM_SUM, access("stop", F_OK) == 0);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 0) print_acquire_status("second");
  tdm_finalize_worker();
}
