// Changes state that no restart restores. The variant is WHEN:WHAT, and WHEN is `setup` (before
// tdm_init_worker), `step` or one of these followed by `_thread`.
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "feature.h"

static sem_t is_changed;

static int has_word(const char* word) { return strstr(feature_variant, word) != NULL; }

static void change_state(void) {
  if (has_word("prctl")) REQUIRE(prctl(PR_SET_KEEPCAPS, 1) == 0);
  if (has_word("failure")) REQUIRE(syscall(SYS_swapoff, "/absent") != 0);
  if (has_word("unshare")) REQUIRE(unshare(CLONE_FS) == 0);
  if (has_word("group")) REQUIRE(setegid(12345) == 0);
  if (has_word("fcntl")) REQUIRE(fcntl(open(".", O_RDONLY), F_SETOWN, getpid()) == 0);
  static _Alignas(32) _Thread_local char sequence_area[32];
  if (has_word("rseq")) REQUIRE(syscall(SYS_rseq, sequence_area, 32, 0, 0x53053053) == 0);
  if (has_word("semaphore")) {
    const int semaphore_id = semget(IPC_PRIVATE, 1, 0600);
    REQUIRE(semctl(semaphore_id, 0, IPC_RMID) == 0);
  }
}

static void* run_thread(void* argument) {
  change_state();
  sem_post(&is_changed);
  while (has_word("unshare")) pause();
  return argument;
}

static void change_state_on_thread(void) {
  if (!has_word("_thread")) {
    change_state();
    return;
  }
  pthread_t thread;
  REQUIRE(sem_init(&is_changed, 0, 0) == 0 && pthread_create(&thread, NULL, run_thread, NULL) == 0);
  while (sem_wait(&is_changed) != 0) continue;
  if (!has_word("unshare")) pthread_join(thread, NULL);
}

void prepare_process(void) {
  if (has_word("setup")) change_state_on_thread();
}

int run_step(int step) {
  if (step == 1 && has_word("step")) change_state_on_thread();
  return 0;
}
