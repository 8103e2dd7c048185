/* Another thread than the initial one sleeps, and adds a clock reading to a private and a shared
 * sum before each commit. The argument selects that thread:
 *   single:    any thread of an OpenMP team.
 *   dedicated: one that also takes a lock, while the initial thread joins it.
 * The result is 1 if the sums are equal. */
#include <pthread.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <time.h>

#include "scenarios.h"

enum { kStepCount = 10 };

static long* shared_sums;
static long private_sum;

static void add_clock_reading(void) {
  usleep(1);
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  private_sum += time.tv_nsec;
  shared_sums[tdm_get_rank()] += time.tv_nsec;
}

static void* run_locked_steps(void* argument) {
  for (int step = 0; step < kStepCount; ++step) {
    tdm_acquire_lock(0);
    /* A replay repeats the later steps, which have no event. */
    if (step < kStepCount / 2) add_clock_reading();
    ++private_sum;
    ++shared_sums[tdm_get_rank()];
    tdm_release_lock(0);
    tdm_wait_barrier();
  }
  return argument;
}

static void run_steps(const char* scenario) {
  if (strcmp(scenario, "dedicated") == 0) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, run_locked_steps, NULL) != 0) abort();
    pthread_join(thread, NULL);
    return;
  }
#pragma omp parallel num_threads(3)
  for (int step = 0; step < kStepCount; ++step) {
#pragma omp single
    {
      add_clock_reading();
      tdm_wait_barrier();
    }
  }
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  tdm_map_region("sums", tdm_get_worker_count() * sizeof *shared_sums, (void**)&shared_sums);
  run_steps(arguments[argument_count - 1]);
  if (tdm_get_rank() == 0) wait_for_script(1);
  run_steps(arguments[argument_count - 1]);
  if (tdm_get_rank() == 1) printf("result: %d\n", shared_sums[1] == private_sum);
  return tdm_finalize_worker();
}
