#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

static int scratch_descriptor;
static struct stat scratch_status;

static void open_scratch_file(void) {
  /* The restored file takes this lower inode number, so that the original one stays free. */
  close(creat("earlier", 0600));
  scratch_descriptor = open("scratch", O_RDWR | O_CREAT | O_EXCL, 0600);
  unlink("scratch");
  fstat(scratch_descriptor, &scratch_status);
}

static int has_scratch_identity(int descriptor) {
  struct stat status;
  return fstat(descriptor, &status) == 0 && status.st_dev == scratch_status.st_dev &&
         status.st_ino == scratch_status.st_ino;
}

int main(int argument_count, char** arguments) {
  const int is_writer = strcmp(getenv("TIDEMARK_RANK"), "1") == 0;
  const int opens_early = strcmp(arguments[1], "before_init") == 0;
  if (is_writer && opens_early) open_scratch_file();
  tdm_init_worker(0);
  if (is_writer && !opens_early) open_scratch_file();
  tdm_wait_barrier();
  if (is_writer) {
    unlink("earlier");
    wait_for_script(1);
    int reuse_count = 0;
    for (char path[] = "a"; path[0] <= 'z'; ++path[0]) {
      reuse_count += has_scratch_identity(open(path, O_WRONLY | O_CREAT, 0600));
    }
    printf("result: %d changed, %d reused\n", !has_scratch_identity(scratch_descriptor),
           reuse_count);
  }
  return tdm_finalize_worker();
}
