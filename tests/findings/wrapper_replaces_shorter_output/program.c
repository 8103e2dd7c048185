/* Rank 1 rewrites the file "result" in each step, and then waits for the file "continue". */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  const int is_writer = tdm_get_rank() == 1;
  for (int step = 0; step <= 42; ++step) {
    tdm_wait_barrier();
    if (!is_writer) continue;
    usleep(1000);
    FILE* file = fopen("result", "w");
    if (file == NULL || fprintf(file, "%d\n", step) < 0 || fclose(file) != 0) return 3;
  }
  if (is_writer) puts("waiting"), fflush(stdout);
  while (is_writer && access("continue", F_OK) != 0) usleep(20000);
  tdm_wait_barrier();
  return tdm_finalize_worker();
}
