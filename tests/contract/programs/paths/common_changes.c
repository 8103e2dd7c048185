// Rank 1 changes its host's copy of a common directory in step 1, in the way that the variant
// names, and observes the result in step 5. The variant `unchanged_mapping` stores nothing.
// The variants `setup_*` make their change before tdm_init_worker.
#include <dirent.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "feature.h"

#define DIRECTORY "/srv/local/files"
#define INPUT_PATH DIRECTORY "/input"
#define INNER_PATH DIRECTORY "/inner"
#define NESTED_PATH INNER_PATH "/input"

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

static int read_mode(const char* path) {
  struct stat status;
  return stat(path, &status) == 0 ? (int)status.st_mode : -1;
}

static int change_mode_by_descriptor(void) {
  const int descriptor = open(INNER_PATH, O_RDONLY);
  return fchmod(descriptor, 0700) || close(descriptor);
}

static int write_byte(const char* path, int flags) {
  const int descriptor = open(path, flags, 0644);
  return write(descriptor, "7", 1) != 1 || close(descriptor);
}

static int change_directory(void) {
  if (is_variant("truncation")) return truncate(INPUT_PATH, 0);
  if (is_variant("update")) return write_byte(INPUT_PATH, O_RDWR);
  if (is_variant("removal") || is_variant("listed_removal")) return unlink(INPUT_PATH);
  if (is_variant("directory_rename")) return rename(INNER_PATH, DIRECTORY "/moved");
  if (is_variant("directory_replacement")) return rename(INNER_PATH, DIRECTORY "/empty");
  if (is_variant("directory_removal")) return unlink(NESTED_PATH) || rmdir(INNER_PATH);
  if (is_variant("directory_mode")) return chmod(DIRECTORY, 0700);
  if (is_variant("descriptor_mode")) return change_mode_by_descriptor();
  if (is_variant("later_rename")) return truncate(NESTED_PATH, 0);
  if (is_variant("link")) return symlink("input", DIRECTORY "/link");
  if (is_variant("output_link")) {
    return symlink("input", DIRECTORY "/new") || rename(DIRECTORY "/new", DIRECTORY "/link");
  }
  return is_variant("unchanged_mapping") && read_writable_mapping() != '1';
}

static int observe_directory(void) {
  if (is_variant("removal")) return access(INPUT_PATH, F_OK);
  if (is_variant("listed_removal")) return count_entries();
  if (is_variant("directory_rename") || is_variant("setup_rename")) {
    return read_first_byte(NESTED_PATH);
  }
  if (is_variant("directory_replacement")) return read_first_byte(DIRECTORY "/empty/input");
  if (is_variant("directory_removal")) return access(INNER_PATH, F_OK);
  if (is_variant("directory_mode")) return read_mode(DIRECTORY);
  if (is_variant("descriptor_mode") || is_variant("setup_mode")) return read_mode(INNER_PATH);
  if (is_variant("later_rename")) {
    REQUIRE(rename(INNER_PATH, DIRECTORY "/moved") == 0);
    return read_first_byte(DIRECTORY "/moved/input");
  }
  if (is_variant("link")) return read_first_byte(DIRECTORY "/link");
  if (is_variant("output_link"))
    REQUIRE(write_byte(DIRECTORY "/link", O_WRONLY | O_CREAT | O_TRUNC) == 0);
  if (is_variant("setup_creation"))
    return write_byte(DIRECTORY "/output/file", O_WRONLY | O_CREAT | O_TRUNC);
  if (is_variant("unchanged_mapping")) return read_writable_mapping();
  return read_first_byte(INPUT_PATH);
}

void prepare_process(void) {
  // Each host gets this directory from its own rank.
  if (is_variant("setup_creation")) REQUIRE(mkdir(DIRECTORY "/output", 0755) == 0);
  const char* rank = getenv("TIDEMARK_RANK");
  if (rank == NULL || strcmp(rank, "1") != 0) return;
  if (is_variant("setup_rename")) REQUIRE(rename(INNER_PATH, DIRECTORY "/moved") == 0);
  if (is_variant("setup_truncation")) REQUIRE(truncate(INPUT_PATH, 0) == 0);
  if (is_variant("setup_mode")) REQUIRE(chmod(INNER_PATH, 0700) == 0);
}

int run_step(int step) {
  if (tdm_get_rank() != 1) return 0;
  if (step == 1) REQUIRE(change_directory() == 0);
  return step == 5 ? observe_directory() : 0;
}
