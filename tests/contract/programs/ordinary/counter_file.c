// Keeps a counter in a file of the directory that the variant names, or else of TMPDIR.
#include "feature.h"

int run_step(int step) {
  char path[512];
  snprintf(path, sizeof path, "%s/counter.%d", is_variant("") ? getenv("TMPDIR") : feature_variant,
           tdm_get_rank());
  int counter = 0;
  FILE* file = fopen(path, "r");
  if (file != NULL) {
    REQUIRE(fread(&counter, sizeof counter, 1, file) == 1);
    fclose(file);
  }
  counter += step;
  REQUIRE((file = fopen(path, "w")) != NULL);
  REQUIRE(fwrite(&counter, sizeof counter, 1, file) == 1);
  REQUIRE(fclose(file) == 0);
  return counter;
}
