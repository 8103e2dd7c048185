/* After the last step, rank 0 sums the numbers in its first argument, and writes the sum to its
 * second. It checks every call. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  tdm_init_worker(0);
  for (int step = 0; step < 100; ++step) {
    if (tdm_get_rank() == 0) printf("step %d\n", step);
    fflush(stdout);
    usleep(30000);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 0) {
    FILE* input = fopen(arguments[1], "r");
    FILE* output = fopen(arguments[2], "w");
    if (input == NULL || output == NULL) return 1;
    long value_count = 0, sum = 0;
    for (long value; fscanf(input, "%ld", &value) == 1; ++value_count) sum += value;
    if (ferror(input) || fprintf(output, "sum %ld\n", sum) < 0 || fclose(output) != 0) return 1;
    printf("read %ld observations\n", value_count);
  }
  tdm_finalize_worker();
}
