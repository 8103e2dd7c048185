#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    close(creat("job-input", 0666));
    mkdir("scratch", 0777);
    chdir("scratch");
    rmdir("../scratch");
    wait_for_script(1);
    chdir("..");
    printf("result: %s\n", access("job-input", F_OK) == 0 ? "present" : "absent");
  }
  return tdm_finalize_worker();
}
