/* Rank 0 prints two lines. */
#include <stdio.h>
#include <tidemark/tidemark.h>

int main(void) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 0) puts("first\nsecond");
  return tdm_finalize_worker();
}
