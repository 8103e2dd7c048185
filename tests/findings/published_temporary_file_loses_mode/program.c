#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

int main(void) {
  umask(022);
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    const int descriptor = open(".", O_TMPFILE | O_WRONLY, 0644);
    write(descriptor, "depths", 6);
    wait_for_script(1);
    char path[32];
    snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
    linkat(AT_FDCWD, path, AT_FDCWD, "output", AT_SYMLINK_FOLLOW);
    struct stat status = {0};
    stat("output", &status);
    printf("result: %o\n", status.st_mode & 0777);
  }
  return tdm_finalize_worker();
}
