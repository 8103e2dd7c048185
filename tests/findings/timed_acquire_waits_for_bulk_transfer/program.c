/* Rank 0 writes 16 MiB, and then tries for 100 ms to acquire a lock that rank 2 holds. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "flag_files.h"

int main(void) {
  enum { kWordCount = 2 << 20 };
  tdm_init_worker(0);
  long* words;
  tdm_map_region("words", kWordCount * sizeof(long), (void**)&words);
  if (tdm_get_rank() == 0) memset(words, 1, kWordCount * sizeof(long));
  if (tdm_get_rank() == 2) tdm_acquire_lock(0), tdm_acquire_lock(3);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    tdm_acquire_lock(3), tdm_release_lock(3);
    memset(words, 2, kWordCount * sizeof(long));
    puts("ready"), fflush(stdout);
    wait_for_flag_file(".", "write", 20000);
    for (long index = 0; index < kWordCount; ++index) words[index] = random() << 32 | random();
    if (tdm_try_acquire_lock(0, 100) != TDM_TIMED_OUT) return 3;
    /* An output of this rank would wait for its backup. */
    tdm_signal_condition(0);
  }
  if (tdm_get_rank() == 2) {
    tdm_wait_condition(0, 3, TDM_NO_TIMEOUT);
    puts("timed out"), fflush(stdout);
  }
  return tdm_finalize_worker();
}
