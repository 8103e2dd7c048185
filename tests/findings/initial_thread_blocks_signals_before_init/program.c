#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <tidemark/tidemark.h>

static sigset_t signals;

static void* wait_for_signals(void* argument) {
  for (int signal_number; sigwait(&signals, &signal_number) == 0;) continue;
  return argument;
}

int main(int argument_count, char** arguments) {
  sigfillset(&signals);
  sigdelset(&signals, SIGSEGV);
  sigdelset(&signals, SIGBUS);
  sigdelset(&signals, SIGURG);
  if (strcmp(arguments[argument_count - 1], "control") == 0) sigdelset(&signals, SIGSYS);
  pthread_sigmask(SIG_BLOCK, &signals, NULL);
  pthread_t thread;
  pthread_create(&thread, NULL, wait_for_signals, NULL);
  tdm_init_worker(0);
  for (int step = 0; step < 3; ++step) tdm_wait_barrier();
  return tdm_finalize_worker();
}
