#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    const int descriptor = open("queue", O_WRONLY | O_CREAT, 0666);
    write(descriptor, "request", 7);
    /* It stands for a computation without a logged call. */
    sleep(5);
    wait_for_script(0);
    struct stat status;
    fstat(descriptor, &status);
    printf("result: %ld bytes\n", (long)status.st_size);
  } else if (tdm_get_rank() == 0) {
    while (access("queue", F_OK) != 0) usleep(10000);
    wait_for_script(1);
  }
  return tdm_finalize_worker();
}
