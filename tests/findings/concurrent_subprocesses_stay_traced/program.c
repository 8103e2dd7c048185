#define _GNU_SOURCE
#include <pthread.h>
#include <spawn.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/wait.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kThreadCount = 3, kSubprocessCount = 40 };

static atomic_int untraced_count;

static void* run_subprocesses(void* unused) {
  char* const command[] = {"grep", "-q", "^TracerPid:.[1-9]", "/proc/self/status", NULL};
  for (int index = 0; index < kSubprocessCount; ++index) {
    pid_t child_id = 0;
    int wait_status = 1;
    if (index % 2 == 0) {
      posix_spawnp(&child_id, command[0], NULL, NULL, command, environ);
    } else if ((child_id = fork()) == 0) {
      _exit(execvp(command[0], command));
    }
    waitpid(child_id, &wait_status, 0);
    untraced_count += wait_status != 0;
    /* The tracer ends only while no thread has a subprocess. */
    usleep(index % 7 * 5000);
  }
  return unused;
}

int main(void) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 0) {
    pthread_t threads[kThreadCount];
    for (int index = 0; index < kThreadCount; ++index)
      pthread_create(&threads[index], NULL, run_subprocesses, NULL);
    for (int index = 0; index < kThreadCount; ++index) pthread_join(threads[index], NULL);
    const int has_child = waitpid(-1, NULL, WNOHANG | __WALL) != -1;
    printf("untraced: %d, has child: %d\n", untraced_count, has_child);
  }
  return tdm_finalize_worker();
}
