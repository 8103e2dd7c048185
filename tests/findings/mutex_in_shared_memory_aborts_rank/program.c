/* Each rank hands its steps to a second thread through a mutex and a condition variable, which only
 * that rank uses. They are in a region, or in private memory with the argument "control". */
#include <pthread.h>
#include <string.h>

#include "rank_failure.h"

enum { kStepCount = 20 };

struct RankState {
  _Alignas(4096) pthread_mutex_t mutex;
  pthread_cond_t condition;
  long requested_step;
  long finished_step;
};

static struct RankState private_state;
static struct RankState* state = &private_state;
static long* totals;

static void* run_steps(void* unused) {
  pthread_mutex_lock(&state->mutex);
  for (long step = 1; step <= kStepCount; ++step) {
    while (state->requested_step < step) pthread_cond_wait(&state->condition, &state->mutex);
    totals[tdm_get_rank()] += step;
    state->finished_step = step;
    pthread_cond_broadcast(&state->condition);
  }
  pthread_mutex_unlock(&state->mutex);
  return unused;
}

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 2);
  tdm_init_worker(0);
  struct RankState* states = NULL;
  tdm_map_region("states", 3 * sizeof *states, (void**)&states);
  tdm_map_region("totals", 3 * sizeof *totals, (void**)&totals);
  if (strcmp(arguments[1], "control") != 0) state = &states[tdm_get_rank()];
  pthread_mutex_init(&state->mutex, NULL);
  pthread_cond_init(&state->condition, NULL);
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, run_steps, NULL) == 0);
  for (long step = 1; step <= kStepCount; ++step) {
    pthread_mutex_lock(&state->mutex);
    state->requested_step = step;
    pthread_cond_broadcast(&state->condition);
    while (state->finished_step < step) pthread_cond_wait(&state->condition, &state->mutex);
    pthread_mutex_unlock(&state->mutex);
    tdm_wait_barrier();
  }
  pthread_join(thread, NULL);
  if (tdm_get_rank() == 0) printf("RESULT %ld\n", totals[0] + totals[1] + totals[2]);
  return tdm_finalize_worker();
}
