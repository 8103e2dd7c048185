#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <string.h>
#include <sys/prctl.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static void* install_filter(void* unused) {
  struct sock_filter code = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &code}) != 0) abort();
  return unused;
}

int main(int argument_count, char** arguments) {
  prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L);
  tdm_init_worker(0);
  if (strcmp(arguments[argument_count - 1], "initial_thread") == 0) {
    install_filter(NULL);
  } else {
    pthread_t thread;
    pthread_create(&thread, NULL, install_filter, NULL);
    pthread_join(thread, NULL);
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    puts("result: finished");
  }
  return tdm_finalize_worker();
}
