/* Rank 1 creates a path in the directory "local" in the way that argv[1] names. After the steps,
 * which end when the file "stop" exists, it prints whether that path exists. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void* write_file(void* unused) {
  FILE* file = fopen("local/scratch", "w");
  if (!file || fputs("42\n", file) < 0 || fclose(file) != 0) _exit(3);
  return unused;
}

int main(int argc, char** argv) {
  const char* method = atoi(getenv("TIDEMARK_RANK")) == 1 ? argv[argc - 1] : "";
  if (strcmp(method, "before_init") == 0) write_file(NULL);
  if (strcmp(method, "mkdir_before_init") == 0 && mkdir("local/scratch", 0700) != 0) return 4;
  if (strcmp(method, "child_before_init") == 0 && system(": >local/scratch") != 0) return 4;
  if (strcmp(method, "device") == 0 && (puts("setup") < 0 || !fopen("/dev/null", "w"))) return 4;
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (strcmp(method, "after_init") == 0) write_file(NULL);
  if (strcmp(method, "mkdir") == 0 && mkdir("local/scratch", 0700) != 0) return 4;
  if (strcmp(method, "child") == 0 && system(": >local/scratch") != 0) return 4;
  pthread_t thread;
  if (strcmp(method, "thread") == 0 && pthread_create(&thread, NULL, write_file, NULL) == 0)
    pthread_join(thread, NULL);
  for (double should_stop = 0; should_stop == 0; tdm_get_reduction(0, TDM_SUM, &should_stop)) {
    usleep(20000);
    tdm_contribute_value(0, TDM_SUM, access("stop", F_OK) == 0);
    tdm_wait_barrier();
  }
  if (*method) printf("result: %s\n", access("local/scratch", F_OK) == 0 ? "present" : "absent");
  tdm_finalize_worker();
}
