/* Rank 0 reads its standard input, and then takes one lock, which depends on whether a file exists.
 * Rank 1 takes both locks in ascending order. No order of events can deadlock this program. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "flag_files.h"

int main(int argument_count, char** arguments) {
  enum { kSize = 64 << 20 };
  tdm_init_worker(0);
  char* bytes;
  tdm_map_region("bytes", kSize, (void**)&bytes);
  if (tdm_get_rank() == 2) memset(bytes, 1, kSize);
  tdm_wait_barrier();
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    long sum = 0;
    for (long index = 0; index < kSize; index += 4096) sum += bytes[index];
    printf("ready %ld\n", sum), fflush(stdout);
    char input = 0;
    if (atoi(arguments[argument_count - 1]) != 0 && read(0, &input, 1) != 1) return 3;
    sleep(1);
    const int lock_id = access("change", F_OK) == 0 ? 0 : 1;
    tdm_acquire_lock(lock_id);
    wait_for_flag_file(".", "change", 20000);
    for (long index = 0; index < kSize; index += 16) bytes[index] = (char)rand();
    tdm_release_lock(lock_id);
  } else if (tdm_get_rank() == 1) {
    wait_for_flag_file(".", "change", 20000);
    tdm_acquire_lock(0);
    tdm_acquire_lock(1);
    tdm_release_lock(1);
    tdm_release_lock(0);
  }
  return tdm_finalize_worker();
}
