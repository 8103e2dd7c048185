/* Rank 10 reads pages that rank 6 updates under a lock, which rank 9 takes too. Rank 11, on the
 * same node, polls a lock of rank 7, and then waits for a condition without a timeout. */
#include <stdlib.h>
#include <tidemark/tidemark.h>

#include "flag_files.h"

/* The pages have different homes. */
enum { kPageCount = 10, kStride = 1 << 20, kPageLock = 4, kPolledLock = 5 };

static void update_pages(long* words, int is_writer) {
  for (int step = 0; access("stop", F_OK) != 0; ++step) {
    tdm_acquire_lock(kPageLock);
    for (long page = 0; is_writer && page < kPageCount; ++page) {
      for (int index = 1; index < (step == 0 ? 512 : 2); ++index)
        words[page * kStride + index] = random() << 32 | random();
    }
    tdm_release_lock(kPageLock);
    usleep(20000);
    if (is_writer && step == 1) puts("ready"), fflush(stdout);
  }
}

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  long* words;
  tdm_map_region("words", sizeof(long) * kPageCount * kStride, (void**)&words);
  if (rank == 7) tdm_acquire_lock(kPolledLock);
  tdm_wait_barrier();
  if (rank == 6 || rank == 9) update_pages(words, rank == 6);
  if (rank == 7) {
    wait_for_flag_file(".", "release", 20000);
    tdm_release_lock(kPolledLock);
    wait_for_flag_file(".", "stop", 20000);
    tdm_acquire_lock(kPolledLock);
    tdm_signal_condition(1);
  }
  if (rank == 10) {
    wait_for_flag_file(".", "read", 20000);
    long sum = 0;
    for (long page = 0; page < kPageCount; ++page) sum += words[page * kStride];
    printf("read %ld\n", sum), fflush(stdout);
  }
  if (rank == 11) {
    while (tdm_try_acquire_lock(kPolledLock, 50) == TDM_TIMED_OUT) puts("polled"), fflush(stdout);
    puts("waiting"), fflush(stdout);
    const tdm_status status = tdm_wait_condition(1, kPolledLock, TDM_NO_TIMEOUT);
    puts(status == TDM_TIMED_OUT ? "timed out" : "signalled"), fflush(stdout);
  }
  return tdm_finalize_worker();
}
