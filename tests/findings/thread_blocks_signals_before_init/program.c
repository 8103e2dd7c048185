/* A thread that blocks all signals starts before tdm_init_worker, as that of pyarrow's allocator
 * does. The argument selects its wait. The result is the signal that ends the wait. */
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static sigset_t all_signals;
static sem_t semaphore;

static void* wait_for_semaphore(void* argument) {
  while (sem_wait(&semaphore) != 0) continue;
  return access(".", F_OK) == 0 ? (void*)SIGUSR1 : argument;
}

static void* wait_for_signal(void* argument) {
  int signal_number = 0;
  return sigwait(&all_signals, &signal_number) == 0 ? (void*)(long)signal_number : argument;
}

int main(int argument_count, char** arguments) {
  const int uses_sigwait = strcmp(arguments[argument_count - 1], "sigwait") == 0;
  sigset_t previous_signals;
  pthread_t thread;
  sem_init(&semaphore, 0, 0);
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  pthread_create(&thread, NULL, uses_sigwait ? wait_for_signal : wait_for_semaphore, NULL);
  pthread_sigmask(SIG_SETMASK, &previous_signals, NULL);
  usleep(100000);
  tdm_init_worker(0);
  tdm_wait_barrier();
  wait_for_script(tdm_get_rank() == 1);
  tdm_wait_barrier();
  uses_sigwait ? pthread_kill(thread, SIGUSR1) : sem_post(&semaphore);
  void* result = NULL;
  pthread_join(thread, &result);
  if (tdm_get_rank() == 1) printf("result: %ld %d\n", (long)result, tdm_get_restart_count() != 0);
  return tdm_finalize_worker();
}
