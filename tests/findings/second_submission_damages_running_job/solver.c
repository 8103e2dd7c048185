/* Rank 0 sums the numbers of its standard input, and pauses after the first until the file
 * `continue` exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  long sum = 0, value;
  tdm_init_worker(0);
  if (tdm_get_rank() == 0 && scanf("%ld", &sum) == 1) puts("waiting");
  for (double is_held = 1; is_held != 0; usleep(50000)) {
    tdm_contribute_value(0, TDM_MAXIMUM, access("continue", F_OK) != 0);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_MAXIMUM, &is_held);
  }
  while (tdm_get_rank() == 0 && scanf("%ld", &value) == 1) sum += value;
  if (tdm_get_rank() == 0) printf("sum %ld\n", sum);
  return tdm_finalize_worker();
}
