/* Removes the directory "restart" once the file "continue" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  while (access("continue", F_OK) != 0) {
    usleep(10000);
    tdm_wait_barrier();
  }
  printf("RESULT %d\n", rmdir("restart"));
  return tdm_finalize_worker();
}
