#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  umask(022);
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    const int descriptor = open(".", O_TMPFILE | O_WRONLY, 0644);
    write(descriptor, "depths", 6);
    char path[32];
    snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
    if (strcmp(arguments[1], "fchmod") == 0) fchmod(descriptor, 0664);
    if (strcmp(arguments[1], "chmod") == 0) chmod(path, 0640);
    wait_for_script(1);
    linkat(AT_FDCWD, path, AT_FDCWD, "output", AT_SYMLINK_FOLLOW);
    struct stat status = {0};
    stat("output", &status);
    printf("result: %o\n", status.st_mode & 0777);
  }
  return tdm_finalize_worker();
}
