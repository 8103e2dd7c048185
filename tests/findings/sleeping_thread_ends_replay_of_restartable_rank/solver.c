// Usage: solver trigger|control. Each step adds to 5 counters under their locks.
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kStepCount = 6, kCounterCount = 5 };

struct State {
  long next_steps[3];
  long counters[kCounterCount];
};

static void* run_idle_thread(void* argument) {
  for (;;) sleep(3600);
  return argument;
}

int main(int argument_count, char** arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(TDM_RESTARTABLE);
  const int rank = tdm_get_rank();
  pthread_t thread;
  if (strcmp(arguments[1], "control") != 0) pthread_create(&thread, NULL, run_idle_thread, NULL);
  struct State* state;
  tdm_map_region("state", sizeof *state, (void**)&state);
  for (long step = state->next_steps[rank]; step < kStepCount; ++step) {
    for (int index = 0; index < kCounterCount; ++index) {
      tdm_acquire_lock(index);
      ++state->counters[index];
      tdm_release_lock(index);
    }
    if (rank == 1) printf("step %ld\n", step);
    usleep(step == 3 ? 1000000 : 50000);
    state->next_steps[rank] = step + 1;
    tdm_wait_barrier();
  }
  long sum = 0;
  for (int index = 0; index < kCounterCount; ++index) sum += state->counters[index];
  if (rank == 0) printf("sum %ld\n", sum);
  return tdm_finalize_worker();
}
