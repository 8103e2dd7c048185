/* Each rank has idle threads, and signals one of them after the failure. It counts the signals that
 * have arrived. */
#define _GNU_SOURCE
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <string.h>

#include "rank_failure.h"

enum { kThreadCount = 64 };

static sem_t started_semaphore;
static sem_t handled_semaphore;
static pid_t first_thread_id;

static void handle_signal(int signal_number) {
  (void)signal_number;
  sem_post(&handled_semaphore);
}

static void* wait_for_signals(void* unused) {
  if (first_thread_id == 0) first_thread_id = gettid();
  sem_post(&started_semaphore);
  for (;;) pause();
  return unused;
}

int main(void) {
  signal(SIGUSR1, handle_signal);
  tdm_init_worker(0);
  sem_init(&started_semaphore, 0, 0);
  sem_init(&handled_semaphore, 0, 0);
  pthread_t thread;
  /* The ranks take turns, so that the identifiers of one rank are consecutive. */
  tdm_acquire_lock(0);
  for (int index = 0; index < kThreadCount; ++index) {
    CHECK(pthread_create(&thread, NULL, wait_for_signals, NULL) == 0);
    sem_wait(&started_semaphore);
  }
  tdm_release_lock(0);
  if (tdm_get_rank() == 1) printf("THREAD %d\n", first_thread_id);
  wait_for_node_failure();
  const int error = pthread_kill(thread, SIGUSR1);
  if (error == 0) sem_wait(&handled_semaphore);
  if (error != 0) printf("rank %d: pthread_kill: %s\n", tdm_get_rank(), strerror(error));
  tdm_contribute_value(0, TDM_SUM, error == 0);
  tdm_wait_barrier();
  double signal_count = 0;
  tdm_get_reduction(0, TDM_SUM, &signal_count);
  if (tdm_get_rank() == 0) printf("RESULT %.0f\n", signal_count);
  return tdm_finalize_worker();
}
