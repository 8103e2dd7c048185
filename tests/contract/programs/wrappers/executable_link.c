// Finds its own executable in each step, as a program does that looks for files beside it.
#include <limits.h>
#include <sys/stat.h>
#include <unistd.h>

#include "feature.h"

int run_step(int step) {
  char path[PATH_MAX] = {0};
  REQUIRE(readlink("/proc/self/exe", path, sizeof path - 1) > 0);
  struct stat status;
  REQUIRE(stat("/proc/self/exe", &status) == 0);
  printf("rank %d step %d runs %s\n", tdm_get_rank(), step, path);
  return (int)status.st_size;
}
