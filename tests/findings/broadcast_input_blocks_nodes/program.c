/* Rank 0 reads 1,000 numbers of its standard input in each step, and prints their sum. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  long sum = 0;
  for (int step = 0; step < 100; ++step) {
    if (tdm_get_rank() == 0) {
      long value;
      for (int index = 0; index < 1000 && scanf("%ld", &value) == 1; ++index) sum += value;
      printf("step %d\n", step);
      fflush(stdout);
    }
    usleep(1000);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 0) printf("sum %ld\n", sum);
  fflush(stdout);
  tdm_finalize_worker();
}
