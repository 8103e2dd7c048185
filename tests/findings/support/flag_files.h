/* A script controls its program by creating files in a directory. */
#pragma once

#include <stdio.h>
#include <unistd.h>

static inline void wait_for_flag_file(const char* directory, const char* name, int interval_us) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", directory, name);
  while (access(path, F_OK) != 0) usleep(interval_us);
}
