#include <sys/stat.h>
#include <tidemark/tidemark.h>

#include "flag_files.h"
#include "scenarios.h"

int main(void) {
  tdm_init_worker(0);
  FILE* const output = tdm_get_rank() == 1 ? fopen("../disk/errors.log", "w") : NULL;
  if (tdm_get_rank() == 1 && (output == NULL || write(fileno(output), "first", 5) != 5)) abort();
  tdm_wait_barrier();
  mkdir("../opened", 0700);
  wait_for_flag_file("..", "remounted", 10000);
  /* The next commit takes a checkpoint. */
  alarm(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    /* Both fail if the file system has failed, with or without a restart. */
    int write_count = write(fileno(output), " second", 7) == 7;
    wait_for_script(1);
    write_count += write(fileno(output), " third", 6) == 6;
    printf("result: %d\n", write_count);
  }
  return tdm_finalize_worker();
}
