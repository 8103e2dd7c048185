#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    const int is_replacement = strcmp(arguments[1], "replacement") == 0;
    if (is_replacement) mkdir("latest", 0777);
    mkdir("new", 0777);
    chdir("new");
    close(creat("restart", 0666));
    if (is_replacement) rmdir("../latest");
    rename("../new", "../latest");
    wait_for_script(1);
    printf("result: %s\n", access("restart", F_OK) == 0 ? "present" : "absent");
  }
  return tdm_finalize_worker();
}
