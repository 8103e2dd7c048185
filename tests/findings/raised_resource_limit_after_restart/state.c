/* The program raises its soft RLIMIT_FSIZE to the hard limit, and writes beyond the first limit
 * after the restart. */
#include <fcntl.h>
#include <stdio.h>
#include <sys/resource.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  struct rlimit limit;
  getrlimit(RLIMIT_FSIZE, &limit);
  const off_t offset = limit.rlim_cur + 4096;
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_FSIZE, &limit) != 0) return 3;
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    puts("READY");
    while (access("continue", F_OK) != 0) usleep(20000);
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == 1 && pwrite(open("sparse", O_WRONLY | O_CREAT, 0600), "x", 1, offset) != 1)
    return 4;
  tdm_finalize_worker();
}
