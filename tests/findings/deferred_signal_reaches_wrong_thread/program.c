/* A thread of rank 1 keeps sending SIGUSR1, with raise() or to a third thread. The result counts
 * the calls of raise() that returned before the handler, and the handlers on the initial thread. */
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static _Thread_local volatile sig_atomic_t signal_count;
static _Atomic int late_handler_count;
static pthread_t target_thread;

static void count_signal(int signal_number) { signal_count += signal_number != 0; }

static void* wait_for_signals(void* argument) {
  while (pause() != 0) continue;
  return argument;
}

static void* send_signals(void* scenario) {
  for (;;) {
    const int previous_count = signal_count;
    if (strcmp(scenario, "raise") == 0) {
      raise(SIGUSR1);
      late_handler_count += signal_count == previous_count;
    } else {
      pthread_kill(target_thread, SIGUSR1);
    }
    for (volatile int index = 0; index < 100000; ++index) continue;
  }
  return NULL;
}

int main(int argument_count, char** arguments) {
  signal(SIGUSR1, count_signal);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  if (rank == 1) {
    pthread_t sending_thread;
    pthread_create(&target_thread, NULL, wait_for_signals, NULL);
    pthread_create(&sending_thread, NULL, send_signals, arguments[argument_count - 1]);
  }
  tdm_wait_barrier();
  tdm_wait_barrier();
  wait_for_script(rank == 1);
  tdm_wait_barrier();
  if (rank == 1) printf("result: %d\n", late_handler_count + signal_count);
  return tdm_finalize_worker();
}
