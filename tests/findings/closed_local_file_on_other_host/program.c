#include <fcntl.h>
#include <pthread.h>
#include <string.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static void* write_file(void* unused) {
  const int descriptor = creat("local/scratch", 0666);
  write(descriptor, "abc", atoi(getenv("TIDEMARK_RANK")) + 1);
  close(descriptor);
  return unused;
}

int main(int argument_count, char** arguments) {
  const int uses_stat = strcmp(arguments[1], "stat") == 0;
  if (strcmp(arguments[1], "before_init") == 0) write_file(NULL);
  tdm_init_worker(0);
  if (uses_stat) write_file(NULL);
  pthread_t thread;
  if (strcmp(arguments[1], "thread") == 0 && pthread_create(&thread, NULL, write_file, NULL) == 0)
    pthread_join(thread, NULL);
  tdm_wait_barrier();
  wait_for_script(tdm_get_rank() == 1);
  struct stat status = {0};
  if (uses_stat) {
    stat("local/scratch", &status);
  } else {
    fstat(open("local/scratch", O_RDONLY), &status);
  }
  printf("result: %ld\n", (long)status.st_size);
  return tdm_finalize_worker();
}
