/* Rank 1 appends its restart count to ticks.log every 10 ms. argv[1] selects the writer:
 *   thread          an ordinary second thread
 *   blocked_thread  a second thread that blocks all asynchronous signals
 *   child           a child process */
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static char line[16];

static void* append_ticks(void* blocks_signals) {
  sigset_t signals;
  sigfillset(&signals);
  sigdelset(&signals, SIGSEGV), sigdelset(&signals, SIGBUS), sigdelset(&signals, SIGSYS);
  if (blocks_signals) pthread_sigmask(SIG_BLOCK, &signals, NULL);
  const int descriptor = open("ticks.log", O_WRONLY | O_CREAT | O_APPEND, 0600);
  while (access("continue", F_OK) != 0 && write(descriptor, line, strlen(line)) > 0) usleep(10000);
  return NULL;
}

int main(int argc, char** argv) {
  tdm_init_worker(TDM_RESTARTABLE);
  snprintf(line, sizeof line, "%d\n", tdm_get_restart_count());
  pthread_t thread;
  if (tdm_get_rank() == 1 && strcmp(argv[1], "child") != 0) {
    pthread_create(&thread, NULL, append_ticks,
                   strcmp(argv[1], "blocked_thread") == 0 ? line : NULL);
  } else if (tdm_get_rank() == 1 && fork() == 0) {
    append_ticks(NULL), _exit(0);
  }
  for (double is_done = 0; is_done == 0; tdm_get_reduction(0, TDM_SUM, &is_done)) {
    usleep(50000);
    tdm_contribute_value(0, TDM_SUM, access("continue", F_OK) == 0);
    tdm_wait_barrier();
  }
  return tdm_finalize_worker();
}
