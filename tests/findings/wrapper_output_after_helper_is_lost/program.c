/* With an argument, it is a helper of the wrapper, and does not become a rank. It then creates
 * "local/result-RANK" with the method in that argument, or executes itself as the rank. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "stop_file.h"

static int run_helper(const char* program, const char* method) {
  if (strcmp(method, "version") == 0) return puts("1.0") < 0;
  if (strcmp(method, "execution") == 0) return execl(program, program, NULL);
  if (strcmp(method, "command") == 0) return system("echo depth 3 >local/result-$TIDEMARK_RANK");
  char path[64];
  snprintf(path, sizeof path, "local/result-%s", getenv("TIDEMARK_RANK"));
  FILE* file = fopen(path, "w");
  if (file == NULL || fputs("depth 3\n", file) < 0) return 3;
  return strcmp(method, "closed") == 0 ? fclose(file) : 0;
}

int main(int argument_count, char** arguments) {
  if (argument_count > 1) return run_helper(arguments[0], arguments[1]);
  tdm_init_worker(0);
  wait_for_stop_file();
  tdm_finalize_worker();
}
