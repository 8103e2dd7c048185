/* Usage: program split|whole DURATION_SECONDS
 * Two ranks with one thread each share a grid with rows of 16 pages. Rank 0 writes the left half of
 * the rows, and rank 1 the right half. In each round, rank 0 reads the right half twice and then
 * skips two updates of it. It writes its own half inside the second one's split barrier, or before
 * a whole barrier. Then it reads one cell of rank 1 in each row, under the row's lock. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <time.h>
#include <unistd.h>

enum { PAGE_LENGTH = 512, ROW_LENGTH = 16 * PAGE_LENGTH, HALF_LENGTH = ROW_LENGTH / 2 };
/* The rows after the dense ones have few writes, which shortens a round. */
enum { DENSE_ROW_COUNT = 32, ROW_COUNT = 96 };
static volatile uint64_t (*grid)[ROW_LENGTH];

static void write_right_half(uint64_t step) {
  for (int row = 0; row < ROW_COUNT; ++row) {
    for (int column = HALF_LENGTH; column < ROW_LENGTH; column += PAGE_LENGTH) {
      if (row < DENSE_ROW_COUNT || column == HALF_LENGTH) grid[row][column] = step;
    }
  }
}

static void write_left_half(uint64_t step, int row_count) {
  for (int row = 0; row < row_count; ++row) {
    for (int column = 0; column < HALF_LENGTH; column += row < DENSE_ROW_COUNT ? 2 : PAGE_LENGTH)
      grid[row][column] = (step + column) * 0x9e3779b97f4a7c15;
  }
}

/* Returns 1 if the cell is wrong. */
static int check_cell(int row, uint64_t step) {
  const uint64_t value = grid[row][HALF_LENGTH];
  if (value != step) printf("row %d has %lu after the barrier of step %lu\n", row, value, step);
  return value != step;
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const int is_split = strcmp(argv[1], "split") == 0;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  const time_t end_time = time(NULL) + atoi(argv[2]);
  uint64_t step = 0;
  int round_count = 0, wrong_count = 0;
  for (double should_stop = 0; should_stop <= 0; ++round_count) {
    tdm_map_region("grid", ROW_COUNT * sizeof *grid, (void**)&grid);
    for (int update = 0; update < 4; ++update) {
      ++step;
      if (rank == 1) write_right_half(step);
      const int should_write = rank == 0 && update == 3;
      const int row_count = 41 + round_count % 20;
      if (should_write && is_split) {
        tdm_arrive_at_barrier();
        usleep(2000); /* Rank 1 arrives meanwhile. */
        write_left_half(step, row_count);
        tdm_complete_barrier();
      } else {
        if (should_write) write_left_half(step, row_count);
        tdm_wait_barrier();
      }
      if (update >= 2) continue;
      for (int row = 0; rank == 0 && row < ROW_COUNT; ++row) {
        for (int column = 0; column < ROW_LENGTH; column += PAGE_LENGTH) (void)grid[row][column];
        wrong_count += check_cell(row, step);
      }
      tdm_wait_barrier();
    }
    for (int row = 0; rank == 0 && row < DENSE_ROW_COUNT; ++row) {
      tdm_acquire_lock(row);
      wrong_count += check_cell(row, step);
      tdm_release_lock(row);
    }
    if (rank == 0) {
      tdm_contribute_value(0, TDM_MAXIMUM, wrong_count >= 3 || time(NULL) > end_time);
      tdm_free_region("grid");
    }
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_MAXIMUM, &should_stop);
  }
  if (rank == 0) printf("RESULT %d wrong cells in %d rounds\n", wrong_count, round_count);
  tdm_finalize_worker();
}
