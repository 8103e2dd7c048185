/* Usage: program shared|private
 * Each rank has a consumer thread, to which it passes one task per step through a Pthreads mutex
 * and condition. They are in the rank's own page of a region, or in private memory. No other rank
 * accesses that page. */
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>

enum { STEP_COUNT = 100 };
struct RankState {
  _Alignas(4096) pthread_mutex_t mutex;
  pthread_cond_t condition;
  uint64_t requested_step, finished_step, sum;
};

static void* run_consumer(void* argument) {
  struct RankState* state = argument;
  pthread_mutex_lock(&state->mutex);
  while (state->finished_step < STEP_COUNT) {
    while (state->finished_step == state->requested_step)
      pthread_cond_wait(&state->condition, &state->mutex);
    state->sum += ++state->finished_step;
    pthread_cond_broadcast(&state->condition);
  }
  pthread_mutex_unlock(&state->mutex);
  return NULL;
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  tdm_init_worker(0);
  static struct RankState private_state;
  struct RankState* states;
  tdm_map_region("states", tdm_get_worker_count() * sizeof *states, (void**)&states);
  struct RankState* state =
      strcmp(argv[1], "shared") == 0 ? &states[tdm_get_rank()] : &private_state;
  pthread_mutex_init(&state->mutex, NULL);
  pthread_cond_init(&state->condition, NULL);
  pthread_t consumer;
  pthread_create(&consumer, NULL, run_consumer, state);
  for (uint64_t step = 1; step <= STEP_COUNT; ++step) {
    pthread_mutex_lock(&state->mutex);
    state->requested_step = step;
    pthread_cond_broadcast(&state->condition);
    while (state->finished_step < step) pthread_cond_wait(&state->condition, &state->mutex);
    pthread_mutex_unlock(&state->mutex);
    tdm_wait_barrier();
  }
  pthread_join(consumer, NULL);
  printf("SUM %lu\n", state->sum);
  tdm_finalize_worker();
}
