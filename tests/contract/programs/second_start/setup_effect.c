// Before tdm_init_worker, appends a line to a file or prints one, as the variant says.
#include "feature.h"

void prepare_process(void) {
  char path[32];
  snprintf(path, sizeof path, "setup.%s", getenv("TIDEMARK_RANK"));
  FILE* file = is_variant("append") ? fopen(path, "a") : stdout;
  REQUIRE(file != NULL && fprintf(file, "rank %s has started\n", getenv("TIDEMARK_RANK")) > 0);
  REQUIRE((file == stdout ? fflush(file) : fclose(file)) == 0);
}
