/* Rank 0 keeps a subprocess stopped until the file "stop" exists, and then reports its state. */
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>

#include "stop_file.h"

int main(void) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(0);
  tdm_wait_barrier();
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    int wait_status = 0;
    const pid_t child_id = fork();
    if (child_id == 0) _exit(execlp("sh", "sh", "-c", "kill -STOP $$; exec sleep 100", NULL));
    if (waitpid(child_id, &wait_status, WUNTRACED) != child_id || !WIFSTOPPED(wait_status))
      return 3;
    printf("READY %d\n", getpid());
    while (access("stop", F_OK) != 0) usleep(20000);
    puts(waitpid(child_id, &wait_status, WCONTINUED | WNOHANG) == child_id ? "CONTINUED"
                                                                           : "STOPPED");
    kill(child_id, SIGKILL);
    waitpid(child_id, NULL, 0);
  }
  tdm_wait_barrier();
  tdm_finalize_worker();
}
