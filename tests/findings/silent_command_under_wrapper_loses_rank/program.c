/* Rank 1 runs a command without output in step 60, and then waits for the file "continue". */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  for (int step = 0; step < 100; ++step) {
    tdm_wait_barrier();
    if (tdm_get_rank() != 1 || step != 60) continue;
    if (system("true") != 0) return 3;
    puts("waiting");
    fflush(stdout);
    while (access("continue", F_OK) != 0) usleep(20000);
  }
  return tdm_finalize_worker();
}
