#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "rank_failure.h"

static void lock_range(int descriptor, int offset) {
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = 10};
  CHECK(fcntl(descriptor, F_SETLK, &lock) == 0);
}

static int is_range_locked(int descriptor, int offset) {
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = 10};
  CHECK(fcntl(descriptor, F_GETLK, &lock) == 0);
  return lock.l_type != F_UNLCK;
}

int main(void) {
  const int descriptor = open("results.bin", O_RDWR | O_CREAT, 0600);
  CHECK(descriptor >= 0);
  if (is_rank_one()) lock_range(descriptor, 0);
  tdm_init_worker(0);
  if (is_rank_one()) {
    lock_range(descriptor, 100);
    lock_range(descriptor, 200);
  }
  wait_for_node_failure();
  /* Rank 1 has finished its replay when this barrier completes. */
  tdm_wait_barrier();
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    printf("RESULT locked ranges: %d %d %d\n", is_range_locked(descriptor, 0),
           is_range_locked(descriptor, 100), is_range_locked(descriptor, 200));
  }
  tdm_finalize_worker();
}
