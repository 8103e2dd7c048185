#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  mkdir("case", 0777);
  close(creat("case/input", 0666));
  if (strcmp(arguments[1], "before_init") == 0) chdir("case");
  tdm_init_worker(0);
  if (strcmp(arguments[1], "after_init") == 0) chdir("case");
  const int directory = strcmp(arguments[1], "descriptor") == 0 ? open("case", O_RDONLY) : AT_FDCWD;
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    printf("result: %s\n", faccessat(directory, "input", F_OK, 0) == 0 ? "present" : "absent");
  }
  return tdm_finalize_worker() != TDM_OK;
}
