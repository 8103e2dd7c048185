/* Rank 0 reads 1,000 numbers of its standard input in each step, and prints their sum. With the
 * argument "peek", it fills its buffer before it initializes. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count > 1 && strcmp(arguments[1], "peek") == 0) ungetc(getchar(), stdin);
  tdm_init_worker(0);
  long* sum;
  tdm_map_region("sum", sizeof(long), (void**)&sum);
  long value_count = 0;
  for (int step = 0; step < 100; ++step) {
    if (tdm_get_rank() == 0) {
      long value;
      for (int index = 0; index < 1000 && scanf("%ld", &value) == 1; ++index, ++value_count) {
        *sum += value;
      }
      printf("step %d\n", step);
      fflush(stdout);
    }
    usleep(30000);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 0) printf("count %ld sum %ld\n", value_count, *sum);
  tdm_finalize_worker();
}
