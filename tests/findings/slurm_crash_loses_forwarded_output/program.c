/* Rank 1 prints 10,000 numbered lines in each step, until the file "continue" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  static char buffer[1 << 20];
  setvbuf(stdout, buffer, _IOFBF, sizeof(buffer));
  tdm_init_worker(0);
  long line_count = 0;
  for (double is_done = 0; is_done == 0; tdm_get_reduction(0, TDM_SUM, &is_done)) {
    for (int index = 0; index < 10000 && tdm_get_rank() == 1; ++index)
      printf("line %ld %090d\n", ++line_count, 0);
    tdm_contribute_value(0, TDM_SUM, access("continue", F_OK) == 0);
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
}
