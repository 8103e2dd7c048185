/* Rank 0 creates a large output. Once the file "stop" exists, each rank tries to remove the
 * directory of that output, which is not empty, as os.removedirs() of Python does. */
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>

#include "stop_file.h"

int main(void) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 0) {
    mkdir("results", 0700);
    const int file = open("results/field", O_WRONLY | O_CREAT, 0600);
    if (ftruncate(file, 2L << 30) != 0 || close(file) != 0) return 3;
  }
  wait_for_stop_file();
  if (rmdir("results") == 0 || errno != ENOTEMPTY) return 4;
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) puts("finished");
  return tdm_finalize_worker();
}
