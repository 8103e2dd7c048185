// Increments a byte of a file through a shared mapping that is writable only meanwhile. With the
// variant `before_init`, the mapping precedes tdm_init_worker.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "feature.h"

static char* counter;

static void map_counter(void) {
  char path[32];
  snprintf(path, sizeof path, "counter.%s", getenv("TIDEMARK_RANK"));
  const int descriptor = open(path, O_RDWR | O_CREAT, 0600);
  REQUIRE(write(descriptor, "0", 1) == 1);
  counter = mmap(NULL, 1, PROT_READ, MAP_SHARED, descriptor, 0);
  REQUIRE(counter != MAP_FAILED && close(descriptor) == 0);
}

void prepare_process(void) {
  if (is_variant("before_init")) map_counter();
}

int run_step(int step) {
  if (counter == NULL) map_counter();
  REQUIRE(mprotect(counter, 1, PROT_READ | PROT_WRITE) == 0);
  ++*counter;
  REQUIRE(mprotect(counter, 1, PROT_READ) == 0);
  return step;
}
