/* Rank 0 links its input into TMPDIR, as a driver does for a solver that expects fixed names, and
 * reads it before and after the barriers. With an argument, the link is in that directory. */
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

#include "stop_file.h"

static void print_input(const char* path) {
  char text[32];
  FILE* const file = fopen(path, "r");
  if (file == NULL || fgets(text, sizeof text, file) == NULL || fclose(file) != 0) exit(3);
  if (printf("input %s", text) < 0 || fflush(stdout) != 0) exit(3);
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  char input_path[PATH_MAX], link_path[PATH_MAX];
  snprintf(link_path, sizeof link_path, "%s/fort.10",
           argument_count > 1 ? arguments[1] : getenv("TMPDIR"));
  if (tdm_get_rank() == 0) {
    if (realpath("input", input_path) == NULL || symlink(input_path, link_path) != 0) return 3;
    print_input(link_path);
  }
  wait_for_stop_file();
  if (tdm_get_rank() == 0) print_input(link_path);
  return tdm_finalize_worker();
}
