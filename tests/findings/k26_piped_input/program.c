/* Rank 0 reads 10,000 bytes of standard input per step, and waits for the file "continue" after
 * step 50. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  long sum = 0;
  for (int step = 0; step < 100; ++step) {
    for (int index = 0; tdm_get_rank() == 0 && index < 10000; ++index) sum += getchar();
    tdm_wait_barrier();
    if (tdm_get_rank() == 0 && step == 50) {
      puts("waiting"), fflush(stdout);
      while (access("continue", F_OK) != 0) usleep(20000);
    }
  }
  if (tdm_get_rank() == 0) printf("sum %ld\n", sum), fflush(stdout);
  return tdm_finalize_worker();
}
