/* Rank 1 starts its argument with system() in step 10, and prints one line per step. It waits in
 * step 30 until the file "continue" exists. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  for (int step = 0; step < 60; ++step) {
    if (tdm_get_rank() == 1) {
      if (step == 10 && system(arguments[1]) != 0) return 3;
      printf("step %d\n", step);
      fflush(stdout);
      while (step == 30 && access("continue", F_OK) != 0) usleep(20000);
    }
    usleep(20000);
    tdm_wait_barrier();
  }
  return tdm_finalize_worker();
}
