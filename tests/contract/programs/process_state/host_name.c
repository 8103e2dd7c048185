// Prints the host's name.
#include <unistd.h>

#include "feature.h"

int run_step(int step) {
  char name[256];
  REQUIRE(gethostname(name, sizeof name) == 0);
  printf("rank %d step %d on %s\n", tdm_get_rank(), step, name);
  return 0;
}
