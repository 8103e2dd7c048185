/* Rank 1 prints one line in each of 300 steps. Rank 0 waits in step 200 until the file "continue"
 * exists. Each rank first runs the optional argument with system(). It prints the optional
 * variable BANNER before it initializes. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (getenv("BANNER") != NULL) puts(getenv("BANNER")), fflush(stdout);
  tdm_init_worker(0);
  if (argument_count > 1 && system(arguments[1]) != 0) return 3;
  for (int step = 0; step < 300; ++step) {
    if (tdm_get_rank() == 1)
      printf("line %d of the solver's output, with a residual of %.12f\n", step, 1.0 / (step + 1));
    usleep(20000);
    tdm_wait_barrier();
    if (tdm_get_rank() == 0 && step == 200) {
      close(creat("ready", 0600));
      while (access("continue", F_OK) != 0) usleep(20000);
    }
  }
  tdm_finalize_worker();
}
