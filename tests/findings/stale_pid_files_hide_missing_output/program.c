/* Each rank prints one line. */
#include <stdio.h>
#include <tidemark/tidemark.h>

int main(void) {
  tdm_init_worker(0);
  for (int step = 0; step < 20; ++step) tdm_wait_barrier();
  printf("result of rank %d\n", tdm_get_rank());
  tdm_wait_barrier();
  tdm_finalize_worker();
}
