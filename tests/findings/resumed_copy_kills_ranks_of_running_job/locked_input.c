/* In each step, each rank reads an input under a shared flock, until the file "finish" exists. */
#include <fcntl.h>
#include <stdio.h>
#include <sys/file.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  int step_count = 0;
  for (double is_done = 0; is_done == 0; tdm_get_reduction(0, TDM_SUM, &is_done)) {
    char character;
    const int descriptor = open("input", O_RDONLY);
    if (flock(descriptor, LOCK_SH) != 0 || read(descriptor, &character, 1) != 1 ||
        close(descriptor) != 0)
      return 3;
    ++step_count;
    if (tdm_get_rank() == 0) printf("step %d\n", step_count), fflush(stdout);
    usleep(50000);
    tdm_contribute_value(0, TDM_SUM, access("finish", F_OK) == 0);
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
}
