/* Each rank prints one line per step. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  for (int step = 0; step < 100; ++step) {
    printf("result %d\n", step);
    fflush(stdout);
    usleep(30000);
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
}
