#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  const char* scenario = arguments[argument_count - 1];
  tdm_init_worker(0);
  const int append_flag = strcmp(scenario, "append") == 0 ? O_APPEND : 0;
  const int descriptor = open("queue", O_WRONLY | O_CREAT | append_flag, 0600);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    if (strcmp(scenario, "mkdir") == 0) {
      printf("result: %s\n", mkdir("claim", 0700) == 0 ? "created" : "EEXIST");
    } else {
      if (write(descriptor, "request\n", 8) != 8) abort();
      printf("result: %ld\n", (long)lseek(descriptor, 0, SEEK_END));
    }
  }
  return tdm_finalize_worker();
}
