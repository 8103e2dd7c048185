/* Rank 7 reads unchanged words of pages that rank 4 updates under a lock, which rank 6 takes too.
 */
#include <stdlib.h>
#include <tidemark/tidemark.h>

#include "flag_files.h"

/* Each home has two pages, because a limited link passes its first packet at once. */
enum { kPageCount = 28, kStride = 1 << 19 };

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  long* words;
  tdm_map_region("words", sizeof(long) * kPageCount * kStride, (void**)&words);
  tdm_wait_barrier();
  if (rank == 7) {
    wait_for_flag_file(".", "read", 20000);
    long sum = 0;
    for (long page = 0; page < kPageCount; ++page) sum += words[page * kStride];
    printf("read %ld\n", sum), fflush(stdout);
  }
  for (int step = 0; (rank == 4 || rank == 6) && access("stop", F_OK) != 0; ++step) {
    tdm_acquire_lock(4);
    for (long page = 0; rank == 4 && page < kPageCount; ++page) {
      /* Only the first diffs are large. */
      for (int index = 1; index < (step == 0 ? 512 : 2); ++index)
        words[page * kStride + index] = random() << 32 | random();
    }
    tdm_release_lock(4);
    if (rank == 4 && step == 1) puts("ready"), fflush(stdout);
  }
  return tdm_finalize_worker();
}
