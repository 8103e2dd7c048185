/* Reads the time-stamp counter while SIGSEGV is blocked. It accesses no shared memory. */
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <x86intrin.h>

static volatile unsigned long long timestamp;

static void* return_argument(void* argument) { return argument; }

static void read_timestamp(int signal_number) { timestamp = __rdtsc() + signal_number; }

int main(int argument_count, char** arguments) {
  const char* scenario = arguments[argument_count - 1];
  sigset_t all_signals, previous_signals;
  sigfillset(&all_signals);
  if (strcmp(scenario, "before_init") == 0) sigprocmask(SIG_BLOCK, &all_signals, NULL);
  tdm_init_worker(0);
  if (strcmp(scenario, "output") == 0) {
    /* The usual way to start a thread that receives no signals. */
    pthread_t thread;
    pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
    pthread_create(&thread, NULL, return_argument, NULL);
    pthread_join(thread, NULL);
    puts("the thread has ended");
    fflush(stdout);
    timestamp = __rdtsc();
    pthread_sigmask(SIG_SETMASK, &previous_signals, NULL);
  } else if (strcmp(scenario, "trap_handler") == 0) {
    sigaction(SIGTRAP, &(struct sigaction){.sa_handler = read_timestamp, .sa_mask = all_signals},
              NULL);
    __asm__ volatile("int3");
  }
  timestamp = __rdtsc();
  tdm_wait_barrier();
  return tdm_finalize_worker();
}
