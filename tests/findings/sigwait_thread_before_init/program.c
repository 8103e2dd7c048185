#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "rank_failure.h"

static sigset_t awaited_signals;

static void* log_signals(void* unused) {
  for (int signal_number; sigwait(&awaited_signals, &signal_number) == 0;)
    fprintf(stderr, "received signal %d\n", signal_number);
  return NULL;
}

int main(int argument_count, char** arguments) {
  sigset_t blocked_signals, previous_signals;
  sigfillset(&blocked_signals);
  awaited_signals = blocked_signals;
  if (strcmp(arguments[1], "control") == 0) {
    sigemptyset(&awaited_signals);
    sigaddset(&awaited_signals, SIGUSR2);
  }
  /* Only the new thread keeps the signals blocked. */
  pthread_t thread;
  pthread_sigmask(SIG_BLOCK, &blocked_signals, &previous_signals);
  CHECK(pthread_create(&thread, NULL, log_signals, NULL) == 0);
  pthread_sigmask(SIG_SETMASK, &previous_signals, NULL);
  usleep(200000);
  tdm_init_worker(0);
  for (int step = 0; step < 3; ++step) tdm_wait_barrier();
  if (tdm_get_rank() == 0) puts("RESULT done");
  tdm_finalize_worker();
}
