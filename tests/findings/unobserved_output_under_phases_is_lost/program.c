/* A restartable program whose rank 1 creates "local/result" in its first step, with the method in
 * its argument. The subprocess of "pipe" still runs at the failure. With "setup", a subprocess
 * creates the file before tdm_init_worker, so a restart creates it again. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static int create_output(const char* method) {
  if (strcmp(method, "system") == 0) return system("echo depth 3 >local/result");
  if (strcmp(method, "symlink") == 0) return symlink("depth-3", "local/result");
  if (strcmp(method, "pipe") != 0) return 0;
  char line[16];
  FILE* pipe = popen("echo depth 3 >local/result; echo written; exec sleep 300", "r");
  return pipe == NULL || fgets(line, sizeof line, pipe) == NULL;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 3;
  if (strcmp(arguments[1], "setup") == 0 && system("echo depth 3 >>local/result") != 0) return 3;
  tdm_init_worker(TDM_RESTARTABLE);
  tdm_position* position = NULL;
  tdm_map_position("position", &position);
  for (double is_stopping = 0; is_stopping == 0; usleep(20000)) {
    if (position->step == 0 && tdm_get_rank() == 1) {
      if (create_output(arguments[1]) != 0) return 3;
      if (access("remove", F_OK) == 0 && system("rm local/result") != 0) return 3;
    }
    tdm_contribute_value(0, TDM_SUM, tdm_get_rank() == 0 && access("stop", F_OK) == 0);
    tdm_advance_step(position);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &is_stopping);
  }
  tdm_finalize_worker();
}
