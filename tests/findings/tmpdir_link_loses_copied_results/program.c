/* Each rank writes a result in TMPDIR, and finally copies that directory to the working one. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

int main(void) {
  tdm_init_worker(0);
  char path[4096];
  snprintf(path, sizeof path, "%s/depth.txt", getenv("TMPDIR"));
  FILE* file = fopen(path, "w");
  if (file == NULL || fputs("depth 3\n", file) < 0 || fclose(file) != 0) return 3;
  tdm_wait_barrier();
  if (system("cp -r \"$TMPDIR\" results-$TIDEMARK_RANK") != 0 ||
      system("find \"$TMPDIR\" -name '*.txt' -exec cp {} found-$TIDEMARK_RANK ';'") != 0) {
    return 4;
  }
  return tdm_finalize_worker();
}
