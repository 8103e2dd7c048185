#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

/* Returns a descriptor of the file `output` in a directory whose path has over 8,192 bytes. */
static int enter_deep_directory(const char* output_path) {
  char name[256] = {0};
  memset(name, 'a' + tdm_get_rank(), sizeof name - 1);
  for (int depth = 0; depth < 33; ++depth) {
    mkdir(name, 0777);
    chdir(name);
  }
  mkdir("results", 0777);
  const int descriptor = open(output_path, O_RDWR | O_CREAT, 0666);
  write(descriptor, "first", 5);
  return descriptor;
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  const char* path = strcmp(arguments[1], "subdirectory") == 0 ? "results/output" : "output";
  const int is_late = strcmp(arguments[1], "after_commit") == 0;
  int descriptor = is_late ? -1 : enter_deep_directory(path);
  /* The next commit takes a checkpoint. */
  alarm(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    if (is_late) descriptor = enter_deep_directory(path);
    wait_for_script(1);
    write(descriptor, " second", 7);
    char text[32] = {0};
    read(open(path, O_RDONLY), text, sizeof text - 1);
    printf("result: %s\n", text);
  }
  return tdm_finalize_worker();
}
