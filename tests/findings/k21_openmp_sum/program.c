/* Each step sums a private array with OpenMP and stores the sum in shared memory. The sum is a
 * double reduction if argv[1] is "real", and an integer reduction otherwise. The rank has
 * argv[2] MiB of other private memory. */
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

char* private_memory;

int main(int argc, char** argv) {
  const size_t private_size = (size_t)atoi(argv[2]) << 20;
  private_memory = memset(malloc(private_size + 1), 1, private_size);
  tdm_init_worker(0);
  double* sums;
  tdm_map_region("sums", 4096, (void**)&sums);
  for (int step = 0; step < 100; ++step) {
    double real_sum = 0;
    long integer_sum = 0;
#pragma omp parallel for schedule(static) reduction(+ : real_sum, integer_sum)
    for (int cell = 0; cell < 20000; ++cell)
      real_sum += sin(cell + step), integer_sum += cell + step;
    sums[tdm_get_rank()] = strcmp(argv[1], "real") == 0 ? real_sum : integer_sum;
    tdm_wait_barrier();
    if (tdm_get_rank() == 0 && step == 50) {
      puts("waiting"), fflush(stdout);
      while (access("continue", F_OK) != 0) usleep(20000);
    }
  }
  return tdm_finalize_worker();
}
