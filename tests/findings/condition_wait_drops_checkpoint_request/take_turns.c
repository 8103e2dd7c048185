/* Usage: take_turns inside|outside subprocess|none STOP_FILE. The ranks take turns through a
 * condition. Each computes for 0.2 s per turn, inside or outside the critical section. With
 * "subprocess", rank 0 runs one shell command in its second turn, which takes 6 s. It is
 * unprotected until its next checkpoint. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <time.h>
#include <unistd.h>

static void compute_result(int is_long) { usleep(is_long ? 6000000 : 200000); }

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const int is_inside = strcmp(argv[1], "inside") == 0;
  tdm_init_worker(0);
  const int rank = tdm_get_rank(), rank_count = tdm_get_worker_count();
  struct {
    long turn, should_stop;
  } * shared;
  tdm_map_region("turn", sizeof *shared, (void**)&shared);
  tdm_acquire_lock(0);
  for (long round = 0; !shared->should_stop; ++round) {
    while (shared->turn % rank_count != rank && !shared->should_stop)
      tdm_wait_condition(0, 0, TDM_NO_TIMEOUT);
    const int has_subprocess = rank == 0 && round == 1 && strcmp(argv[2], "subprocess") == 0;
    if (has_subprocess) {
      if (system("echo") != 0) return 2;
      puts("subprocess ended");
    }
    /* This release lets a requested checkpoint take place. */
    tdm_release_lock(0);
    if (!is_inside) compute_result(has_subprocess);
    tdm_acquire_lock(0);
    if (is_inside) compute_result(has_subprocess);
    ++shared->turn;
    if (rank == 1 && access(argv[3], F_OK) == 0) shared->should_stop = 1;
    tdm_broadcast_condition(0);
  }
  tdm_release_lock(0);
  tdm_finalize_worker();
  if (rank == 0) puts("finished");
  return 0;
}
