/* Rank 1 computes for 2 s, reads a clock and creates a region. Its later steps have only barriers.
 */
#include <signal.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <time.h>

#include "scenarios.h"

static volatile sig_atomic_t signal_count;

static void count_signal(int signal_number) { signal_count += signal_number != 0; }

int main(int argument_count, char** arguments) {
  const int is_control = strcmp(arguments[argument_count - 1], "control") == 0;
  signal(SIGUSR1, count_signal);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  for (int step = 1; step <= 20; ++step) {
    while (rank == 1 && clock() < step * CLOCKS_PER_SEC / 10) {
      for (volatile int index = 0; index < 1000000; ++index) continue;
    }
    tdm_wait_barrier();
  }
  if (rank == 0) wait_for_script(1);
  if (rank == 1) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    void* address;
    tdm_map_region("values", 4096, &address);
    /* Stands for a long computation. */
    while (!is_control && tdm_get_restart_count() == 0) continue;
  }
  for (int step = 0; step < 100; ++step) tdm_wait_barrier();
  if (rank == 1) printf("result: %d\n", signal_count);
  return tdm_finalize_worker();
}
