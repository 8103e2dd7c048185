#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "rank_failure.h"

static pthread_mutex_t mutex;
static int count;

static void* increment_count(void* unused) {
  pthread_mutex_lock(&mutex);
  ++count;
  pthread_mutex_unlock(&mutex);
  return NULL;
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  if (strcmp(arguments[1], "control") != 0)
    pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
  pthread_mutex_init(&mutex, &attributes);
  wait_for_node_failure();
  pthread_t thread;
  pthread_mutex_lock(&mutex);
  pthread_create(&thread, NULL, increment_count, NULL);
  usleep(200000);
  ++count;
  pthread_mutex_unlock(&mutex);
  pthread_join(thread, NULL);
  if (is_rank_one()) printf("RESULT count %d\n", count);
  tdm_finalize_worker();
}
