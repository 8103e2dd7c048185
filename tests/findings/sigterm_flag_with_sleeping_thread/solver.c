// Usage: solver trigger|control. SIGTERM sets a flag, at which the rank dies after its step.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static volatile sig_atomic_t is_stopping;

static void request_stop(int signal_number) { is_stopping = signal_number; }

static void* run_idle_thread(void* argument) {
  for (;;) sleep(3600);
  return argument;
}

int main(int argument_count, char** arguments) {
  signal(SIGTERM, request_stop);
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(0);
  pthread_t thread;
  if (strcmp(arguments[1], "control") != 0) pthread_create(&thread, NULL, run_idle_thread, NULL);
  long* sums;
  tdm_map_region("sums", 4096, (void**)&sums);
  for (int step = 0; step < 6; ++step) {
    ++sums[tdm_get_rank()];
    if (tdm_get_rank() == 1) printf("step %d %d\n", step, getpid());
    usleep(step == 3 ? 1000000 : 50000);
    tdm_wait_barrier();
    if (is_stopping) signal(SIGTERM, SIG_DFL), raise(SIGTERM);
  }
  if (tdm_get_rank() == 0) printf("sum %ld\n", sums[0] + sums[1] + sums[2]);
  return tdm_finalize_worker();
}
