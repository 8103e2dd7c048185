#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { CELL_COUNT = 16 << 20, EXPECTED_RESULT = 42 };
struct State {
  long step, result;
};
static struct State* state;
static long iteration_count;

static void* compute_result(void* unused) {
  for (volatile long iteration = 0; iteration < iteration_count; ++iteration) {
  }
  state->result = EXPECTED_RESULT;
  return unused;
}

int main(int argument_count, char** arguments) {
  const int is_overlapping = atoi(arguments[1]);
  iteration_count = atol(arguments[2]);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  long* grid;
  tdm_map_region("state", sizeof *state, (void**)&state);
  tdm_map_region("grid", sizeof(long) * CELL_COUNT, (void**)&grid);
  tdm_wait_barrier();
  pthread_t thread;
  if (rank == 1) {
    state->step = 1;
    for (long index = 0; index < CELL_COUNT; index += 512) grid[index] = index;
    pthread_create(&thread, NULL, compute_result, NULL);
    if (!is_overlapping) pthread_join(thread, NULL);
  }
  tdm_wait_barrier();
  if (rank == 1) {
    if (is_overlapping) pthread_join(thread, NULL);
    printf("process %d\n", getpid());
    sleep(2); /* The next step's computation. */
  }
  tdm_wait_barrier();
  if (rank == 0) printf("result %ld\n", state->result);
  tdm_finalize_worker();
}
