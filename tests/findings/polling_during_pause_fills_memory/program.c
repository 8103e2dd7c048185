/* Until the file "stop" exists, rank 0 holds lock 0, and rank 1 repeats the call argv[1]. Rank 2's
 * node manages condition 2. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  if (rank == 0) tdm_acquire_lock(0);
  tdm_wait_barrier();
  if (rank == 1) puts("ready"), fflush(stdout);
  for (long index = 0; rank == 1 && (index % 1000 != 0 || access("stop", F_OK) != 0); ++index) {
    if (strcmp(argv[1], "tdm_signal_condition") == 0) {
      tdm_signal_condition(2);
      if (index % 100 == 0) usleep(1000);
    } else if (tdm_try_acquire_lock(0, 0) == TDM_OK) {
      break;
    }
  }
  while (access("stop", F_OK) != 0) usleep(20000);
  return tdm_finalize_worker();
}
