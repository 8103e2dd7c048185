#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static void handle_termination(int signal_number) {
  (void)signal_number;
  if (write(STDOUT_FILENO, "terminating\n", 12) != 12) abort();
  _exit(1);
}

static void* wait_for_signal(void* unused) {
  while (pause() != 0) continue;
  return unused;
}

int main(int argument_count, char** arguments) {
  signal(SIGTERM, handle_termination);
  tdm_init_worker(0);
  pthread_t thread;
  pthread_create(&thread, NULL, wait_for_signal, NULL);
  if (strcmp(arguments[argument_count - 1], "second_thread") == 0) {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals, NULL);
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    puts("result: finished");
  }
  return tdm_finalize_worker();
}
