/* Usage: early_pipe IS_PIPE_OPEN_AT_INIT
 * Reads one line from a subprocess, either across tdm_init_worker or before it, and then runs
 * steps. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  char line[64];
  FILE* pipe = popen("echo settings", "r");
  if (pipe == NULL || fgets(line, sizeof line, pipe) == NULL) return 2;
  if (!atoi(argv[1])) pclose(pipe);
  tdm_init_worker(0);
  if (atoi(argv[1])) pclose(pipe);
  uint64_t* values;
  tdm_map_region("values", 4096 * tdm_get_worker_count(), (void**)&values);
  for (uint64_t step = 1;; ++step) {
    values[512 * tdm_get_rank()] = step;
    usleep(50000);
    tdm_wait_barrier();
    if (tdm_get_rank() == 0) printf("STEP %lu\n", step), fflush(stdout);
  }
}
