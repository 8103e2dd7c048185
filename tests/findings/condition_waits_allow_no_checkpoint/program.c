/* Usage: program SHOULD_RELEASE. The ranks take turns until the file "killed" exists. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

struct State {
  long turn;
  int is_finished;
};

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  const int should_release = atoi(arguments[1]);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  struct State* state = NULL;
  tdm_map_region("state", sizeof *state, (void**)&state);
  tdm_wait_barrier();
  tdm_acquire_lock(0);
  while (!state->is_finished) {
    if (state->turn % tdm_get_worker_count() != rank) {
      tdm_wait_condition(0, 0, TDM_NO_TIMEOUT);
      continue;
    }
    usleep(20000);
    if (++state->turn == 450) puts("READY");
    state->is_finished = access("killed", F_OK) == 0;
    tdm_broadcast_condition(0);
    if (should_release) {
      tdm_release_lock(0);
      tdm_acquire_lock(0);
    }
  }
  tdm_release_lock(0);
  tdm_wait_barrier();
  if (rank == 0) puts("RESULT done");
  tdm_finalize_worker();
  return 0;
}
