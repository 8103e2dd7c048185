// Two threads count under a mutex with priority inheritance.
#include <pthread.h>
#include <sched.h>

#include "feature.h"

static pthread_mutex_t mutex;
static int count;

static void* increase_count(void* argument) {
  for (int index = 0; index < 200; ++index) {
    REQUIRE(pthread_mutex_lock(&mutex) == 0);
    const int old_count = count;
    if (index % 50 == 0) sched_yield();
    count = old_count + 1;
    REQUIRE(pthread_mutex_unlock(&mutex) == 0);
  }
  return argument;
}

void start_rank(void) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
  REQUIRE(pthread_mutex_init(&mutex, &attributes) == 0);
}

int run_step(int step) {
  pthread_t thread;
  REQUIRE(pthread_create(&thread, NULL, increase_count, NULL) == 0);
  increase_count(NULL);
  REQUIRE(pthread_join(thread, NULL) == 0);
  return count + step;
}
