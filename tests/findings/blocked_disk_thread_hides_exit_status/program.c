/* Usage: program MODE EXIT_STATUS. Unless MODE is "control", rank 0 exits with a blocked thread. */
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static atomic_long thread_id;

static void* access_disk(void* argument) {
  prctl(PR_SET_NAME, "tidemark-disk");
  thread_id = syscall(SYS_gettid);
  mkdirat(AT_FDCWD, "disk/directory", 0700);
  return argument;
}

static int is_thread_blocked(void) {
  char text[256];
  snprintf(text, sizeof text, "/proc/self/task/%ld/syscall", (long)thread_id);
  FILE* file = fopen(text, "r");
  if (file == NULL) return 0;
  const int is_blocked = fgets(text, sizeof text, file) != NULL && atol(text) == SYS_mkdirat;
  fclose(file);
  return is_blocked;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  tdm_init_worker(0);
  const int is_first_rank = tdm_get_rank() == 0;
  tdm_finalize_worker();
  if (!is_first_rank) return 0;
  if (strcmp(arguments[1], "control") != 0) {
    pthread_t thread;
    pthread_create(&thread, NULL, access_disk, NULL);
    while (!is_thread_blocked()) usleep(1000);
  }
  return atoi(arguments[2]);
}
