// Another process than rank 1's own changes a common directory, in the way that the variant names.
// Rank 1 fails in step 3, and uses the directory in step 5. Without a variant, it only reads.
#include <dirent.h>
#include <sys/stat.h>
#include <unistd.h>

#include "feature.h"

#define DIRECTORY "/srv/local/files"
#define INPUT_PATH DIRECTORY "/input"

static int read_first_byte(const char* path) {
  FILE* file = fopen(path, "r");
  if (file == NULL) return -2;
  const int byte = fgetc(file);
  REQUIRE(fclose(file) == 0);
  return byte;
}

static int write_rank(const char* path) {
  FILE* file = fopen(path, "w");
  REQUIRE(file != NULL && fprintf(file, "%d\n", tdm_get_rank()) > 0);
  return fclose(file);
}

static int count_entries(void) {
  DIR* listing = opendir(DIRECTORY);
  REQUIRE(listing != NULL);
  int entry_count = 0;
  while (readdir(listing) != NULL) ++entry_count;
  REQUIRE(closedir(listing) == 0);
  return entry_count;
}

// Each rank writes its own outputs beside the input.
static int write_output(int step) {
  char path[64];
  snprintf(path, sizeof path, DIRECTORY "/output/%d.%d", tdm_get_rank(), step);
  REQUIRE(system("mkdir -p " DIRECTORY "/output") == 0 && access(path, F_OK) != 0);
  const int sum = write_rank(path) + read_first_byte(path) + read_first_byte(INPUT_PATH);
  if (is_variant("outputs")) REQUIRE(unlink(path) == 0);
  return sum;
}

static const char* get_command(void) {
  if (is_variant("command")) return "echo 7 >" INPUT_PATH;
  if (is_variant("removal")) return "rm " INPUT_PATH;
  if (is_variant("listing")) return "touch " DIRECTORY "/new";
  if (is_variant("rename")) return "mv " DIRECTORY "/inner " DIRECTORY "/moved";
  if (is_variant("hard_link")) return "echo 7 >" DIRECTORY "/inner/link";
  if (is_variant("new_directory")) return "cd " DIRECTORY "; mkdir -p a/b; echo 7 >a/b/input";
  return "true";
}

static int run_other_rank(int step) {
  if (step == 1 && is_variant("new_host")) return write_rank(INPUT_PATH);
  if (step == 6 && is_variant("same_output")) return write_rank(DIRECTORY "/result");
  const int is_reader = is_variant("replaced_input") || is_variant("updated_input");
  return step == 6 && is_reader ? read_first_byte(INPUT_PATH) : 0;
}

int run_step(int step) {
  if (is_variant("outputs") || is_variant("kept_outputs")) return write_output(step);
  if (tdm_get_rank() != 1) return run_other_rank(step);
  if (is_variant("late_output") && step >= 4)
    return step == 4 ? write_rank(DIRECTORY "/result") : read_first_byte(DIRECTORY "/result");
  if (step == 1) REQUIRE(system(get_command()) == 0);
  if (step != 5) return 0;
  if (is_variant("listing")) return count_entries();
  if (is_variant("rename")) return read_first_byte(DIRECTORY "/inner/input");
  if (is_variant("hard_link")) return read_first_byte(DIRECTORY "/script");
  if (is_variant("new_directory")) return read_first_byte(DIRECTORY "/a/b/input");
  if (is_variant("same_output")) return write_rank(DIRECTORY "/result");
  if (is_variant("updated_input")) return system("printf 7 1<>" INPUT_PATH);
  if (is_variant("replaced_input")) return write_rank(INPUT_PATH);
  return read_first_byte(INPUT_PATH);
}
