/* Rank 1 creates "local/scratch", and writes and removes a file there. With an argument, it enters
 * that directory meanwhile. */
#include <stdio.h>
#include <sys/stat.h>

#include "stop_file.h"

int main(int argument_count, char** arguments) {
  (void)arguments;
  const int enters_directory = argument_count > 1;
  const char* const path = enters_directory ? "matrix" : "local/scratch/matrix";
  tdm_init_worker(0);
  if (tdm_get_rank() == 1) {
    if (mkdir("local/scratch", 0700) != 0) return 3;
    if (enters_directory && chdir("local/scratch") != 0) return 3;
    FILE* file = fopen(path, "w");
    if (file == NULL || fputs("1\n", file) < 0 || fclose(file) != 0 || unlink(path) != 0) return 3;
    if (enters_directory && chdir("../..") != 0) return 3;
  }
  wait_for_stop_file();
  tdm_finalize_worker();
}
