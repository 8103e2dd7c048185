/* Rank 1 runs argv[1] with system() inside a critical section, between two writes to descriptor 9
 * and to the standard output, and then waits for the file "continue". */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  tdm_init_worker(0);
  int* total;
  tdm_map_region("total", sizeof *total, (void**)&total);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    dup2(open("data", O_WRONLY | O_CREAT, 0600), 9);
    tdm_acquire_lock(0);
    *total += 100;
    dprintf(9, "before\n"), puts("before");
    const int status = system(argv[1]);
    *total += WEXITSTATUS(status);
    puts("waiting");
    while (access("continue", F_OK) != 0) usleep(20000);
    dprintf(9, "after\n"), printf("total %d\n", *total);
    tdm_release_lock(0);
  }
  return tdm_finalize_worker();
}
