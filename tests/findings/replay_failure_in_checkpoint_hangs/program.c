/* Rank 1 writes a file that stays open, and waits at a barrier until the file "resume" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 1) {
    FILE* file = fopen("result.txt", "w");
    fputs("result\n", file);
    fflush(file);
  }
  /* A checkpoint follows the write, and no later call is logged. */
  for (int step = 0; step < 40; ++step) {
    if (tdm_get_rank() == 0) usleep(50000);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 0) {
    sleep(1);
    puts("READY");
    fflush(stdout);
    while (access("resume", F_OK) != 0) usleep(50000);
  }
  tdm_wait_barrier();
  tdm_finalize_worker();
  return 0;
}
