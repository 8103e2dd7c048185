/* In each step, rank 1 reads local/counter, writes the next value to argv[1], and renames that to
 * local/counter. The steps end when the file "stop" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static long increment_counter(const char* output_path) {
  long counter = 0;
  FILE* file = fopen("local/counter", "r");
  if (file && (fscanf(file, "%ld", &counter) != 1 || fclose(file) != 0)) _exit(3);
  file = fopen(output_path, "w");
  if (!file || fprintf(file, "%ld\n", ++counter) < 0 || fclose(file) != 0) _exit(4);
  if (rename(output_path, "local/counter") != 0) _exit(5);
  return counter;
}

int main(int argc, char** argv) {
  tdm_init_worker(0);
  long step_count = 0, counter = 0;
  for (double should_stop = 0; should_stop == 0; tdm_get_reduction(0, TDM_SUM, &should_stop)) {
    ++step_count;
    if (tdm_get_rank() == 1) counter = increment_counter(argv[argc - 1]);
    usleep(20000);
    tdm_contribute_value(0, TDM_SUM, access("stop", F_OK) == 0);
    tdm_wait_barrier();
  }
  if (tdm_get_rank() == 1) printf("steps=%ld counter=%ld\n", step_count, counter);
  tdm_finalize_worker();
}
