#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

enum { kFileCount = 950 };
static int descriptors[kFileCount];

static const char* format_path(int index) {
  static char path[32];
  snprintf(path, sizeof path, "file-%d", index);
  return path;
}

static void open_files(void) {
  for (int index = 0; index < kFileCount; ++index) {
    descriptors[index] = open(format_path(index), O_WRONLY | O_CREAT, 0666);
  }
}

static void finish_files(void) {
  for (int index = 0; index < kFileCount; ++index) {
    write(descriptors[index], "x", 1);
    close(descriptors[index]);
  }
}

int main(int argument_count, char** arguments) {
  const int is_writer = strcmp(getenv("TIDEMARK_RANK"), "1") == 0;
  const int opens_early = strcmp(arguments[1], "before_init") == 0;
  const int closes_early = strcmp(arguments[1], "closed") == 0;
  if (is_writer && opens_early) open_files();
  tdm_init_worker(0);
  if (is_writer && !opens_early) open_files();
  if (is_writer && closes_early) finish_files();
  tdm_wait_barrier();
  if (is_writer) {
    wait_for_script(1);
    if (!closes_early) finish_files();
    long size = 0;
    struct stat status;
    for (int index = 0; stat(format_path(index), &status) == 0; ++index) size += status.st_size;
    printf("result: %ld\n", size);
  }
  return tdm_finalize_worker();
}
