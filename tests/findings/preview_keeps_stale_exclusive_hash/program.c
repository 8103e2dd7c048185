/* One block of rank 1's strip has three mailbox pages, which rank 0 writes under locks. Rank 1
 * updates a cell of that block between its nested acquires. With an argument, there are only two
 * mailbox pages. */
#include <sys/stat.h>

#include "flag_files.h"
#include "rank_failure.h"

enum {
  STEP_COUNT = 40,
  PAGE_WORD_COUNT = 512,
  BLOCK_WORD_COUNT = 64 * PAGE_WORD_COUNT,
  STRIP_WORD_COUNT = 20 * BLOCK_WORD_COUNT,
  CELL_INDEX = 5 * BLOCK_WORD_COUNT + 50 * PAGE_WORD_COUNT,
  MAILBOX_INDEX = 5 * BLOCK_WORD_COUNT,
  MAILBOX_STRIDE = 10 * PAGE_WORD_COUNT,
  TOTAL_BLOCK_COUNT = 16
};

static long* strip;
static int mailbox_count;

static void write_mailboxes(int slot, long value) {
  for (int index = 0; index < mailbox_count; ++index)
    strip[MAILBOX_INDEX + index * MAILBOX_STRIDE + slot] = value;
}

static void check_mailboxes(int slot, long expected_value) {
  for (int index = 0; index < mailbox_count; ++index)
    CHECK(strip[MAILBOX_INDEX + index * MAILBOX_STRIDE + slot] == expected_value);
}

static void update_strip(void) {
  for (int index = 0; index < STRIP_WORD_COUNT; index += PAGE_WORD_COUNT) {
    const int offset = index - MAILBOX_INDEX;
    if (offset < 0 || offset >= 3 * MAILBOX_STRIDE || offset % MAILBOX_STRIDE != 0) ++strip[index];
  }
}

/* Rank 0 writes only after rank 1 has read the mailboxes. A lock for that would end the interval.
 */
static const char* get_flag_name(int step, int lock_id) {
  static char name[32];
  snprintf(name, sizeof name, "read-%d-%d", step, lock_id);
  return name;
}

int main(int argument_count, char** arguments) {
  (void)arguments;
  mailbox_count = argument_count == 1 ? 3 : 2;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  long* totals;
  tdm_map_region("strip", STRIP_WORD_COUNT * sizeof(long), (void**)&strip);
  tdm_map_region("totals", TOTAL_BLOCK_COUNT * BLOCK_WORD_COUNT * sizeof(long), (void**)&totals);
  for (int step = 1; step <= STEP_COUNT; ++step) {
    if (rank == 0) tdm_acquire_lock(0), tdm_acquire_lock(1);
    if (rank == 1) update_strip();
    tdm_wait_barrier();
    if (rank == 0) {
      for (int lock_id = 0; lock_id < 2; ++lock_id) {
        wait_for_flag_file(".", get_flag_name(step, lock_id), 1000);
        write_mailboxes(lock_id, step);
        tdm_release_lock(lock_id);
      }
    }
    if (rank == 1) {
      check_mailboxes(2, 0);
      CHECK(mkdir(get_flag_name(step, 0), 0700) == 0);
      tdm_acquire_lock(0);
      check_mailboxes(0, step);
      ++strip[CELL_INDEX];
      CHECK(mkdir(get_flag_name(step, 1), 0700) == 0);
      tdm_acquire_lock(1);
    }
    for (int block = 0; block < TOTAL_BLOCK_COUNT; ++block)
      ++totals[block * BLOCK_WORD_COUNT + rank];
    if (rank == 1) {
      tdm_acquire_lock(2);
      ++strip[CELL_INDEX];
      check_mailboxes(1, step);
      for (int lock_id = 0; lock_id < 3; ++lock_id) tdm_release_lock(lock_id);
    }
    tdm_wait_barrier();
  }
  wait_for_node_failure();
  if (rank == 0) printf("RESULT %ld\n", strip[CELL_INDEX]);
  tdm_finalize_worker();
}
