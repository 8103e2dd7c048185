/* Rank 0 writes to each page of a large region inside a split barrier that rank 1 delays. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "flag_files.h"

int main(void) {
  const long size = 4L << 30;
  tdm_init_worker(0);
  char* bytes;
  tdm_map_region("bytes", size, (void**)&bytes);
  if (tdm_get_rank() == 1) wait_for_flag_file(".", "arrive", 20000);
  tdm_arrive_at_barrier();
  if (tdm_get_rank() == 0) {
    for (long index = 0; index < size; index += 16384) bytes[index] = 1;
    puts("written"), fflush(stdout);
  }
  tdm_complete_barrier();
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    long wrong_count = 0;
    for (long index = 0; index < size; index += 16384) wrong_count += bytes[index] != 1;
    printf("%ld wrong pages\n", wrong_count);
  }
  return tdm_finalize_worker();
}
