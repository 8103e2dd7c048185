// Rank 1 changes its host's copy of a common directory in step 1, in the way that the variant
// names, and observes the result in step 5. The variant `unchanged_mapping` stores nothing.
#include <dirent.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "feature.h"

#define DIRECTORY "/srv/local/files"
#define INPUT_PATH DIRECTORY "/input"
#define NESTED_PATH DIRECTORY "/inner/input"

static int read_first_byte(const char* path) {
  FILE* file = fopen(path, "r");
  if (file == NULL) return -2;
  const int byte = fgetc(file);
  REQUIRE(fclose(file) == 0);
  return byte;
}

// Makes the calls of numpy.memmap with its default mode, "r+".
static int read_writable_mapping(void) {
  const int descriptor = open(INPUT_PATH, O_RDWR);
  unsigned char* bytes = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  REQUIRE(bytes != MAP_FAILED);
  const int byte = bytes[0];
  REQUIRE(munmap(bytes, 1) == 0 && close(descriptor) == 0);
  return byte;
}

static int count_entries(void) {
  DIR* listing = opendir(DIRECTORY);
  REQUIRE(listing != NULL);
  int entry_count = 0;
  while (readdir(listing) != NULL) ++entry_count;
  REQUIRE(closedir(listing) == 0);
  return entry_count;
}

static int change_directory(void) {
  if (is_variant("truncation")) return truncate(INPUT_PATH, 0);
  if (is_variant("removal") || is_variant("listed_removal")) return unlink(INPUT_PATH);
  if (is_variant("directory_rename")) return rename(DIRECTORY "/inner", DIRECTORY "/moved");
  if (is_variant("directory_removal")) return unlink(NESTED_PATH) || rmdir(DIRECTORY "/inner");
  if (is_variant("link")) return symlink("input", DIRECTORY "/link");
  return read_writable_mapping() != '1';
}

static int observe_directory(void) {
  if (is_variant("removal")) return access(INPUT_PATH, F_OK);
  if (is_variant("listed_removal")) return count_entries();
  if (is_variant("directory_rename")) return read_first_byte(NESTED_PATH);
  if (is_variant("directory_removal")) return access(DIRECTORY "/inner", F_OK);
  if (is_variant("link")) return read_first_byte(DIRECTORY "/link");
  if (is_variant("unchanged_mapping")) return read_writable_mapping();
  return read_first_byte(INPUT_PATH);
}

int run_step(int step) {
  if (tdm_get_rank() != 1) return 0;
  if (step == 1) REQUIRE(change_directory() == 0);
  return step == 5 ? observe_directory() : 0;
}
