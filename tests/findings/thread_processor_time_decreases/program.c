/* A second thread computes before and after the failure, and compares two readings of its processor
 * time. With the argument "control", the initial thread does that. */
#include <pthread.h>
#include <semaphore.h>
#include <string.h>
#include <time.h>

#include "rank_failure.h"

static sem_t start_semaphore;
static sem_t end_semaphore;
static double readings[2];

static double read_thread_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + 1e-9 * time.tv_nsec;
}

static void run_step(int step) {
  for (volatile long count = step == 0 ? 1000000000 : 1000; count != 0;) count = count - 1;
  readings[step] = read_thread_time();
}

static void* run_steps(void* unused) {
  for (int step = 0; step < 2; ++step) {
    sem_wait(&start_semaphore);
    run_step(step);
    sem_post(&end_semaphore);
  }
  return unused;
}

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 2);
  const int is_control = strcmp(arguments[1], "control") == 0;
  tdm_init_worker(0);
  sem_init(&start_semaphore, 0, 0);
  sem_init(&end_semaphore, 0, 0);
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, run_steps, NULL) == 0);
  for (int step = 0; step < 2; ++step) {
    if (step == 1) wait_for_node_failure();
    if (tdm_get_rank() != 1) continue;
    if (is_control) {
      run_step(step);
    } else {
      sem_post(&start_semaphore);
      sem_wait(&end_semaphore);
    }
  }
  if (tdm_get_rank() == 1) {
    printf("processor time: %.3f s, then %.3f s\n", readings[0], readings[1]);
    printf("RESULT %s\n", readings[1] >= readings[0] ? "increased" : "decreased");
  }
  return tdm_finalize_worker();
}
