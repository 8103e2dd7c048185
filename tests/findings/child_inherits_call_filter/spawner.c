/* Rank 0 starts /bin/true repeatedly for 100 s, or until a child fails. */
#include <spawn.h>
#include <stdio.h>
#include <sys/wait.h>
#include <tidemark/tidemark.h>
#include <time.h>

void run_kernel(void);

int main(void) {
  tdm_init_worker(0);
  run_kernel();
  int status = 0, child_count = 0;
  for (const time_t end_time = time(NULL) + 100;
       status == 0 && child_count < 30000 && time(NULL) < end_time; ++child_count) {
    pid_t child_id;
    if (posix_spawn(&child_id, "/bin/true", NULL, NULL, (char*[]){"true", NULL}, (char*[]){NULL}) !=
        0)
      return 3;
    waitpid(child_id, &status, 0);
  }
  printf("RESULT child %d ended with signal %d\n", child_count,
         WIFSIGNALED(status) ? WTERMSIG(status) : 0);
  tdm_finalize_worker();
}
