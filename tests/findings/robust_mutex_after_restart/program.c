#include <errno.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <time.h>
#include <unistd.h>

#include "scenarios.h"

enum { kRobust = 1, kInheriting = 2, kShared = 4, kKindCount = 8 };

static pthread_mutex_t mutexes[kKindCount];
static sem_t may_start, has_locked;

/* It unlocks each mutex while the initial thread waits for it, and then exits with the robust ones.
 */
static void* hold_mutexes(void* unused) {
  while (sem_wait(&may_start) != 0) continue;
  for (int kind = 0; kind < kKindCount; ++kind) {
    pthread_mutex_lock(&mutexes[kind]);
    sem_post(&has_locked);
    usleep(20000);
    pthread_mutex_unlock(&mutexes[kind]);
    while (sem_wait(&may_start) != 0) continue;
  }
  for (int kind = kRobust; kind < kKindCount; kind += 2) pthread_mutex_lock(&mutexes[kind]);
  sem_post(&has_locked);
  usleep(50000);
  return NULL;
}

static int lock_mutex(int kind) {
  return pthread_mutex_timedlock(&mutexes[kind], &(struct timespec){time(NULL) + 5});
}

/* Returns the number of wrong results. */
static int contend_with_thread(pthread_t thread) {
  int error_count = 0;
  for (int kind = 0; kind <= kKindCount; ++kind) {
    sem_post(&may_start);
    while (sem_wait(&has_locked) != 0) continue;
    if (kind < kKindCount) error_count += lock_mutex(kind) || pthread_mutex_unlock(&mutexes[kind]);
  }
  for (int kind = kKindCount - 1; kind > 0; kind -= 2) {
    error_count += lock_mutex(kind) != EOWNERDEAD || pthread_mutex_consistent(&mutexes[kind]) ||
                   pthread_mutex_unlock(&mutexes[kind]);
  }
  pthread_join(thread, NULL);
  return error_count;
}

int main(void) {
  for (int kind = 0; kind < kKindCount; ++kind) {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    if (kind & kRobust) pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    if (kind & kInheriting) pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
    if (kind & kShared) pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_mutex_init(&mutexes[kind], &attributes);
  }
  sem_init(&may_start, 0, 0);
  sem_init(&has_locked, 0, 0);
  pthread_t thread;
  pthread_create(&thread, NULL, hold_mutexes, NULL);
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    const int old_error_count = contend_with_thread(thread);
    pthread_create(&thread, NULL, hold_mutexes, NULL);
    printf("result: %d and %d errors\n", old_error_count, contend_with_thread(thread));
  }
  return tdm_finalize_worker();
}
