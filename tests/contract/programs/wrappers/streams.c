// Uses the streams and files that a wrapper has connected. The variant selects how.
#include <sys/stat.h>
#include <unistd.h>

#include "feature.h"

void prepare_process(void) {
  if (is_variant("read_before_init")) REQUIRE(getchar() != EOF);
  if (is_variant("long_output")) {
    for (int line = 0; line < 5000; ++line)
      printf("rank %s setting %d\n", getenv("TIDEMARK_RANK"), line);
  }
  printf("rank %s settings\n", getenv("TIDEMARK_RANK"));
  fflush(stdout);
}

static void change_tee_file(void) {
  if (is_variant("replace_file")) {
    FILE* file = fopen("replacement", "w");
    REQUIRE(file != NULL && fprintf(file, "%4096s\n", "") > 0 && fclose(file) == 0);
    REQUIRE(rename("replacement", "output.1") == 0);
  }
  if (is_variant("truncate_file")) REQUIRE(truncate("output.1", 0) == 0);
  if (is_variant("protect_file")) REQUIRE(chmod("output.1", 0444) == 0);
}

int run_step(int step) {
  if (step == 1 && tdm_get_rank() == 0) change_tee_file();
  if (is_variant("long_output")) {
    for (int line = 0; line < 1000; ++line)
      printf("rank %d line %d.%d\n", tdm_get_rank(), step, line);
  }
  if (is_variant("both_streams")) fprintf(stderr, "rank %d warning %d\n", tdm_get_rank(), step);
  if (is_variant("read_in_subprocess") && step == 5) return system("read line") == 0;
  char byte = 0;
  if (is_variant("read_in_steps")) return read(STDIN_FILENO, &byte, 1) == 1 ? byte : -1;
  return is_variant("read_before_init") ? getchar() : 0;
}
