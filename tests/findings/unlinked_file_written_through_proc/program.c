#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  const int descriptor = fileno(tmpfile());
  write(descriptor, "old contents", 12);
  char path[32];
  snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
  if (strcmp(arguments[1], "write") == 0) {
    const int writer = creat(path, 0600);
    write(writer, "new", 3);
    close(writer);
  } else {
    truncate(path, 2);
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    char text[32] = {0};
    pread(descriptor, text, sizeof text - 1, 0);
    printf("result: [%s]\n", text);
  }
  return tdm_finalize_worker();
}
