#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <gnu/libc-version.h>
#include <linux/sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "rank_failure.h"

/* For an older glibc: like a newer system(), it resets the handlers in clone3(), falls back to an
 * ordinary child if that call is refused, and sets the child's signal mask before execve(). */
static int run_with_cleared_handlers(const char* command) {
  struct clone_args options = {.flags = CLONE_CLEAR_SIGHAND, .exit_signal = SIGCHLD};
  pid_t child_id = syscall(SYS_clone3, &options, sizeof options);
  if (child_id < 0 && (errno == ENOSYS || errno == EINVAL)) child_id = fork();
  if (child_id == 0) {
    sigset_t no_signals;
    sigemptyset(&no_signals);
    sigprocmask(SIG_SETMASK, &no_signals, NULL);
    execl("/bin/sh", "sh", "-c", command, (char*)NULL);
    _exit(127);
  }
  int wait_status;
  CHECK(child_id > 0 && waitpid(child_id, &wait_status, 0) == child_id);
  return wait_status;
}

int main(void) {
  const char* command = "echo $TIDEMARK_RANK >>ranks.txt";
  const int is_new_glibc = atoi(gnu_get_libc_version() + 2) >= 39;
  tdm_init_worker(0);
  if (tdm_get_rank() == 0) {
    printf("glibc %s: %s\n", gnu_get_libc_version(), is_new_glibc ? "system()" : "direct clone3()");
  }
  printf("RESULT wait status %d\n",
         is_new_glibc ? system(command) : run_with_cleared_handlers(command));
  fflush(stdout);
  tdm_finalize_worker();
}
