#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    const int descriptor = open("state", O_WRONLY | O_CREAT | O_TRUNC, 0666);
    if (strcmp(arguments[1], "truncation") != 0) write(descriptor, "produced", 8);
    if (strcmp(arguments[1], "write_run") == 0) write(descriptor, " twice", 6);
    close(descriptor);
    wait_for_script(0);
    char text[32] = "absent";
    read(open("state", O_RDONLY), text, sizeof text - 1);
    printf("result: %s\n", text);
  } else if (tdm_get_rank() == 0) {
    while (access("state", F_OK) != 0) usleep(10000);
    wait_for_script(1);
  }
  return tdm_finalize_worker();
}
