#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  const int is_early = strcmp(arguments[1], "before_init") == 0;
  char* const page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  page[0] = 1;
  if (is_early) madvise(page, 4096, MADV_WIPEONFORK);
  tdm_init_worker(0);
  if (!is_early) madvise(page, 4096, MADV_WIPEONFORK);
  /* The next commit takes a checkpoint. */
  alarm(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    if (fork() == 0) _exit(page[0]);
    int status = 0;
    wait(&status);
    printf("result: the child reads %d\n", WEXITSTATUS(status));
  }
  return tdm_finalize_worker();
}
