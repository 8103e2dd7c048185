/* A thread exits with 0 when sigwait() returns SIGTERM. Rank 1 prints its result after finalizing.
 * Each rank ends by sending that signal itself. */
#include <pthread.h>
#include <signal.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static void* exit_on_signal(void* signals) {
  int signal_number = 0;
  _exit(sigwait(signals, &signal_number));
}

int main(void) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, NULL);
  pthread_t thread;
  if (pthread_create(&thread, NULL, exit_on_signal, &signals) != 0) abort();
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  tdm_finalize_worker();
  if (rank == 1) wait_for_script(1), puts("result: finished");
  kill(getpid(), SIGTERM);
  return pthread_join(thread, NULL);
}
