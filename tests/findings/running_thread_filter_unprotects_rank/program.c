#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <string.h>
#include <sys/prctl.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static pthread_barrier_t thread_barrier;

static void* run_thread(void* scenario) {
  struct sock_filter code = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  if (strcmp(scenario, "filtered") == 0 &&
      prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &code}) != 0) {
    abort();
  }
  pthread_barrier_wait(&thread_barrier);
  pthread_barrier_wait(&thread_barrier);
  return NULL;
}

int main(int argument_count, char** arguments) {
  prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L);
  tdm_init_worker(0);
  pthread_barrier_init(&thread_barrier, NULL, 2);
  pthread_t thread;
  pthread_create(&thread, NULL, run_thread, arguments[argument_count - 1]);
  pthread_barrier_wait(&thread_barrier);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) wait_for_script(1);
  tdm_wait_barrier();
  pthread_barrier_wait(&thread_barrier);
  pthread_join(thread, NULL);
  if (tdm_get_rank() == 1) puts("result: finished");
  return tdm_finalize_worker();
}
