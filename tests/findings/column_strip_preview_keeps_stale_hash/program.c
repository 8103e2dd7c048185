/* Rank 1 sweeps a column strip of 20,000 rows of four pages. Under a lock, it then adds an inflow
 * to a few of its cells. With an argument, it adds them after the release. */
#include "rank_failure.h"

enum {
  STEP_COUNT = 24,
  ROW_COUNT = 20000,
  PAGE_WORD_COUNT = 512,
  STRIP_WIDTH = 4 * PAGE_WORD_COUNT,
  ROW_WIDTH = 3 * STRIP_WIDTH
};

static void update_strip(long* strip) {
  for (long row = 0; row < ROW_COUNT; ++row) {
    const long halo_cell = strip[row * ROW_WIDTH - 1];
    for (int column = 0; column < STRIP_WIDTH; column += PAGE_WORD_COUNT)
      strip[row * ROW_WIDTH + column] += 1 + halo_cell;
  }
}

static void add_inflows(long* strip) {
  for (long row = 5; row < ROW_COUNT; row += 3000) ++strip[row * ROW_WIDTH + STRIP_WIDTH / 2];
}

int main(int argument_count, char** arguments) {
  (void)arguments;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  long *cells, *update_count;
  tdm_map_region("cells", sizeof(long) * ROW_COUNT * ROW_WIDTH, (void**)&cells);
  tdm_map_region("update_count", sizeof(long), (void**)&update_count);
  long* const strip = cells + rank * STRIP_WIDTH;
  for (int step = 0; step < STEP_COUNT; ++step) {
    if (rank == 1) update_strip(strip);
    tdm_acquire_lock(0);
    ++*update_count;
    if (rank == 1 && argument_count == 1) add_inflows(strip);
    tdm_release_lock(0);
    if (rank == 1 && argument_count != 1) add_inflows(strip);
    tdm_wait_barrier();
  }
  wait_for_node_failure();
  if (rank == 0) printf("RESULT %ld\n", *update_count);
  tdm_finalize_worker();
}
