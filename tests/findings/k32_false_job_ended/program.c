/* Rank 1 handles SIGTERM without exiting, and waits at a barrier for rank 0. It prints the error of
 * that call. */
#include <signal.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void ignore_signal(int signal_number) {}

int main(void) {
  signal(SIGTERM, ignore_signal);
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) puts("waiting"), fflush(stdout);
  while (tdm_get_rank() == 0 && access("continue", F_OK) != 0) usleep(20000);
  tdm_wait_barrier();
  return tdm_finalize_worker();
}
