// Each rank appends one line per step to its own file inside a split barrier, or with an argument
// after it.
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  tdm_init_worker(0);
  char path[64];
  sprintf(path, "disk/gauge-%d", tdm_get_rank());
  FILE* file = fopen(path, "w");
  for (long step = 1; step <= 60; ++step) {
    usleep(50000);
    tdm_arrive_at_barrier();
    if (argc != 1) tdm_complete_barrier();
    fprintf(file, "%ld\n", step);
    fflush(file);
    if (argc == 1) tdm_complete_barrier();
    if (tdm_get_rank() == 0) printf("STEP %ld\n", step), fflush(stdout);
  }
  fclose(file);
  return tdm_finalize_worker();
}
