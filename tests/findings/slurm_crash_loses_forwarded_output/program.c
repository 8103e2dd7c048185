/* Rank 1 prints 10,000 numbered lines in each of the first 20 steps. The steps end once the file
 * "continue" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  static char buffer[1 << 20];
  tdm_init_worker(0);
  setvbuf(stdout, buffer, _IOFBF, sizeof(buffer));
  long line_count = 0;
  double is_done = 0;
  for (int step = 0; step < 20 || is_done == 0; ++step) {
    for (int index = 0; index < 10000 && step < 20 && tdm_get_rank() == 1; ++index)
      printf("line %ld %090d\n", ++line_count, 0);
    if (step >= 20) usleep(20000);
    tdm_contribute_value(0, TDM_SUM, access("continue", F_OK) == 0);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &is_done);
  }
  tdm_finalize_worker();
}
