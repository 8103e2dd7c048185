// Rank 1 writes and closes files on its host's own disk, in the way that the variant names, and
// uses no local path afterwards. Only its first host has the file "input".
#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include "feature.h"

#define DIRECTORY "/srv/local"
#define RESULT_PATH DIRECTORY "/result"
#define PARTIAL_PATH DIRECTORY "/partial"

static void write_file(const char* path, int flags) {
  const int descriptor = open(path, flags, 0644);
  REQUIRE(write(descriptor, "7", 1) == 1 && close(descriptor) == 0);
}

static void create_file(const char* path) { write_file(path, O_WRONLY | O_CREAT | O_TRUNC); }

static void* write_result(void* argument) {
  write_file(RESULT_PATH, O_RDWR | O_CREAT);
  return argument;
}

static void write_directory(void) {
  REQUIRE(mkdir(PARTIAL_PATH, 0755) == 0);
  create_file(PARTIAL_PATH "/file");
  REQUIRE(rename(PARTIAL_PATH, RESULT_PATH) == 0);
}

static void write_disposable_files(void) {
  write_directory();
  REQUIRE(unlink(RESULT_PATH "/file") == 0 && rmdir(RESULT_PATH) == 0);
  REQUIRE(chmod(DIRECTORY "/input", 0644) == 0 && close(open(DIRECTORY "/input", O_RDWR)) == 0);
  mkdir(DIRECTORY "/.cache", 0755);
  create_file(DIRECTORY "/.cache/fonts");
  char path[4096];
  snprintf(path, sizeof path, "%s/file", getenv("TMPDIR"));
  create_file(path);
  write_file("/dev/null", O_WRONLY);
}

void prepare_process(void) {
  const char* rank = getenv("TIDEMARK_RANK");
  if (rank == NULL || strcmp(rank, "1") != 0) return;
  if (is_variant("setup")) create_file(RESULT_PATH);
  if (is_variant("disposable")) write_disposable_files();
}

int run_step(int step) {
  if (tdm_get_rank() != 1 || step != 1) return 0;
  if (is_variant("write")) create_file(RESULT_PATH);
  if (is_variant("update")) write_file(DIRECTORY "/input", O_RDWR);
  if (is_variant("directory")) write_directory();
  if (is_variant("disposable")) write_disposable_files();
  if (is_variant("thread")) {
    pthread_t thread;
    REQUIRE(pthread_create(&thread, NULL, write_result, NULL) == 0);
    REQUIRE(pthread_join(thread, NULL) == 0);
  }
  return 0;
}

void end_process(void) {
  if (strcmp(getenv("TIDEMARK_RANK"), "1") != 0 || !is_variant("last_call")) return;
  create_file(PARTIAL_PATH);
  REQUIRE(rename(PARTIAL_PATH, RESULT_PATH) == 0);
  reach_crash_point("renamed");
}
