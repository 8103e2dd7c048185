/* Rank 1 writes three records, and retries the second until its full disk has space again. */
#include <errno.h>
#include <fcntl.h>
#include <string.h>

#include "rank_failure.h"

enum { RECORD_SIZE = 4096, ATTEMPTS_PER_LINE = 100 };

static void write_record(int descriptor, char letter) {
  char record[RECORD_SIZE];
  memset(record, letter, sizeof record);
  for (long attempt = 1; write(descriptor, record, sizeof record) != RECORD_SIZE; ++attempt) {
    CHECK(errno == ENOSPC);
    if (attempt % ATTEMPTS_PER_LINE != 0) continue;
    /* The ninth restart without a commit would end the job. */
    tdm_acquire_lock(0);
    tdm_release_lock(0);
    puts("RETRY");
  }
}

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    const int descriptor = open("disk/records", O_WRONLY | O_CREAT, 0644);
    CHECK(descriptor >= 0);
    for (int letter = 'a'; letter <= 'c'; ++letter) write_record(descriptor, (char)letter);
    CHECK(close(descriptor) == 0);
  }
  tdm_finalize_worker();
}
