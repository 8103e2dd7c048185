/* Rank 0 waits for the files request.1 to request.3 in turn. Rank 1 prints a line after each. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  for (int index = 1; index <= 3; ++index) {
    char path[32];
    snprintf(path, sizeof path, "request.%d", index);
    while (tdm_get_rank() == 0 && access(path, F_OK) != 0) usleep(20000);
    tdm_wait_barrier();
    if (tdm_get_rank() == 1) printf("request %d\n", index), fflush(stdout);
    tdm_wait_barrier();
  }
  return tdm_finalize_worker();
}
