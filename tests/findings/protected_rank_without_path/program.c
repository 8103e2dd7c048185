#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  char path[32];
  snprintf(path, sizeof path, "../%s", getenv("TIDEMARK_RANK"));
  mkdir(path + 3, 0777);
  chdir(path + 3);
  const int directory = open(".", O_RDONLY);
  if (strcmp(arguments[1], "before_init") == 0) rmdir(path);
  tdm_init_worker(0);
  if (strcmp(arguments[1], "after_init") == 0) rmdir(path);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    struct stat status = {.st_nlink = 1};
    fstat(directory, &status);
    printf("result: %d links, creation %d\n", (int)status.st_nlink, creat("file", 0600));
  }
  return tdm_finalize_worker() != TDM_OK;
}
