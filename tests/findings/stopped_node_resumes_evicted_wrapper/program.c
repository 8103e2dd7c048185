/* Each rank writes its progress to the file argv[1], until the file "stop" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void write_progress(const char* path, const char* state) {
  FILE* file = fopen(path, "w");
  if (!file || fprintf(file, "%s\n", state) < 0 || fclose(file) != 0) _exit(3);
}

int main(int argc, char** argv) {
  tdm_init_worker(TDM_RESTARTABLE);
  write_progress(argv[argc - 1], "incomplete");
  for (double should_stop = 0; should_stop == 0; tdm_get_reduction(0, TDM_SUM, &should_stop)) {
    usleep(20000);
    tdm_contribute_value(0, TDM_SUM, access("stop", F_OK) == 0);
    tdm_wait_barrier();
  }
  write_progress(argv[argc - 1], "complete");
  tdm_finalize_worker();
}
