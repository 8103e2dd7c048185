/* Rank 0 prints a table of results at the end. */
#include <stdio.h>
#include <tidemark/tidemark.h>

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  for (int row = 0; row < 2000 && tdm_get_rank() == 0; ++row) printf("result %d\n", row);
  tdm_finalize_worker();
}
