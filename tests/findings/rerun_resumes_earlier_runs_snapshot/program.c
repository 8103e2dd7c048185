/* Adds the number in the file "rate" to a shared level in each of 30 steps. Before the step in the
 * file "pause", it waits until the file "continue" exists. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

#include "flag_files.h"

static unsigned long read_number(const char* path) {
  unsigned long number;
  FILE* file = fopen(path, "r");
  if (file == NULL || fscanf(file, "%lu", &number) != 1) exit(2);
  fclose(file);
  return number;
}

int main(void) {
  const unsigned long rate = read_number("rate");
  const unsigned long pause_step = read_number("pause");
  tdm_init_worker(TDM_RESUMABLE);
  unsigned long* level;
  tdm_map_region("level", sizeof *level, (void**)&level);
  const int is_first_rank = tdm_get_rank() == 0;
  while (tdm_get_barrier_count() < 30) {
    if (tdm_get_barrier_count() + 1 == pause_step) {
      if (is_first_rank) puts("paused");
      wait_for_flag_file(".", "continue", 10000);
    }
    if (is_first_rank) *level += rate;
    tdm_wait_barrier();
  }
  if (is_first_rank) printf("level %lu\n", *level);
  tdm_finalize_worker();
}
