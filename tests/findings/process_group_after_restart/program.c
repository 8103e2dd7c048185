#include <errno.h>
#include <linux/filter.h>
#include <linux/mempolicy.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

static _Alignas(4096) char secret[8192];

static void install_filter(int is_synchronized) {
  struct sock_filter code[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                               BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_syncfs, 0, 1),
                               BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EDOM),
                               BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L);
  const struct sock_fprog program = {4, code};
  if (is_synchronized) {
    syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &program);
  } else {
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
  }
}

static int has_filter(void) { return syncfs(-1) != 0 && errno == EDOM; }

static pthread_mutex_t thread_mutex = PTHREAD_MUTEX_INITIALIZER;

static void* check_thread_filter(void* result) {
  pthread_mutex_lock(&thread_mutex);
  *(int*)result = has_filter();
  return NULL;
}

/* The host may refuse these calls, so the result is compared with the first process's. */
static void describe_attributes(char* text) {
  int policy = -1;
  syscall(SYS_get_mempolicy, &policy, NULL, 0L, NULL, 0L);
  /* This fails for locked pages. */
  const int is_locked = madvise(secret, sizeof secret, MADV_DONTNEED) != 0;
  sprintf(text, "personality %x, policy %d, locked %d", personality(0xffffffff), policy, is_locked);
}

int main(int argument_count, char** arguments) {
  const char* scenario = arguments[1];
  if (strcmp(scenario, "filter_before_init") == 0) install_filter(0);
  if (strcmp(scenario, "synchronized_before_init") == 0) install_filter(1);
  tdm_init_worker(0);
  const int has_thread = strstr(scenario, "thread") != NULL;
  pthread_t thread;
  int has_thread_filter = -1;
  if (has_thread) {
    pthread_mutex_lock(&thread_mutex);
    pthread_create(&thread, NULL, check_thread_filter, &has_thread_filter);
    install_filter(strcmp(scenario, "all_threads") == 0);
  }
  if (strcmp(scenario, "filter_after_init") == 0) install_filter(0);
  if (strcmp(scenario, "group") == 0) setpgid(0, 0);
  if (strcmp(scenario, "session") == 0) setsid();
  personality(personality(0xffffffff) | UNAME26);
  syscall(SYS_set_mempolicy, MPOL_LOCAL, NULL, 0L);
  mlock(secret, sizeof secret);
  char expected[100], actual[100];
  describe_attributes(expected);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    describe_attributes(actual);
    printf("result: %s, group %d %d %d, session %d, filter %d\n",
           strcmp(expected, actual) == 0 ? "equal" : actual, getpgrp() == getpid(),
           getpgid(getpid()) == getpid(), kill(-getpid(), 0) == 0, getsid(0) == getpid(),
           has_filter());
    if (has_thread) {
      pthread_mutex_unlock(&thread_mutex);
      pthread_join(thread, NULL);
      printf("result: thread %d\n", has_thread_filter);
    }
  }
  return tdm_finalize_worker();
}
