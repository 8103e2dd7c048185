#include <sys/stat.h>
#include <tidemark/tidemark.h>

#include "flag_files.h"
#include "scenarios.h"

int main(void) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 1 && fopen("../disk/errors.log", "w") == NULL) abort();
  tdm_wait_barrier();
  mkdir("../opened", 0700);
  wait_for_flag_file("..", "remounted", 10000);
  /* The next commit takes a checkpoint. */
  alarm(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    puts("result: finished");
  }
  return tdm_finalize_worker();
}
