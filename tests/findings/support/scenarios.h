/* For the programs of scenarios.sh. */
#pragma once

#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

/* Stands for a long computation, during which the script injects its fault. */
static inline void wait_for_script(int prints_marker) {
  if (prints_marker) {
    puts("ready");
    fflush(stdout);
  }
  while (access(getenv("CONTINUE_PATH"), F_OK) != 0) usleep(10000);
}
