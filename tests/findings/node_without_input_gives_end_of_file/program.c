/* Once the file "continue" exists, rank 0 counts the bytes of its standard input. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  for (double is_done = 0; is_done == 0; tdm_get_reduction(0, TDM_SUM, &is_done)) {
    usleep(20000);
    tdm_contribute_value(0, TDM_SUM, access("continue", F_OK) == 0);
    tdm_wait_barrier();
  }
  long byte_count = 0;
  while (getchar() != EOF) ++byte_count;
  if (tdm_get_rank() == 0) printf("read %ld bytes\n", byte_count);
  tdm_finalize_worker();
}
