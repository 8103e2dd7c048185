/* Usage: program DIRECTORY. A race-free program for 4 ranks, with one barrier per step.
   Rank 1 owns the first page of each row of a grid. That page has two fields, which rank 1 writes
   in turn, and a counter under a lock. Rank 2 reads the previous step's field in every row, and
   rank 3 in row 0. Rank 2 increments the counter of row 0 in an early step, and rank 3 reads it
   under the lock in a late one. The files in DIRECTORY only delay ranks. */
#include <stdint.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "flag_files.h"

enum { ROW_COUNT = 300, ROW_BYTES = 256 << 10, CELL_COUNT = 250 };
enum { INCREMENT_STEP = 12, DELAYED_STEP = 44, STEP_COUNT = 48, COUNTER_LOCK = 3 };

typedef struct {
  uint64_t fields[2][CELL_COUNT];
  uint64_t counter;
  char other_columns[ROW_BYTES - (2 * CELL_COUNT + 1) * 8];
} Row;

static uint64_t compute_value(int step, int row, int cell) {
  return 1000000ul * step + 1000 * row + cell;
}

static void check_row(const Row* rows, int step, int row) {
  for (int cell = 0; cell < CELL_COUNT; ++cell) {
    const uint64_t value = rows[row].fields[step % 2][cell];
    if (value == compute_value(step, row, cell)) continue;
    printf("MISMATCH: rank %d reads %lu instead of %lu in row %d, cell %d of step %d\n",
           tdm_get_rank(), (unsigned long)value, (unsigned long)compute_value(step, row, cell), row,
           cell, step);
    return;
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  void* address;
  tdm_map_region("grid", ROW_COUNT * sizeof(Row), &address);
  Row* rows = address;
  for (int step = 1; step <= STEP_COUNT; ++step) {
    for (int row = 0; row < ROW_COUNT; ++row) {
      if (rank == 1) {
        for (int cell = 0; cell < CELL_COUNT; ++cell)
          rows[row].fields[step % 2][cell] = compute_value(step, row, cell);
      }
      if (step > 1 && (rank == 2 || (rank == 3 && row == 0))) check_row(rows, step - 1, row);
    }
    if (rank == 2 && step == INCREMENT_STEP) {
      tdm_acquire_lock(COUNTER_LOCK);
      ++rows[0].counter;
      tdm_release_lock(COUNTER_LOCK);
    }
    if (step == DELAYED_STEP) {
      if (rank == 0)
        wait_for_flag_file(arguments[1], "start", 20000);
      else
        printf("rank %d arrives\n", rank);
    }
    if (rank == 3 && step == DELAYED_STEP + 1) {
      wait_for_flag_file(arguments[1], "acquire", 20000);
      tdm_acquire_lock(COUNTER_LOCK);
      if (rows[0].counter != 1) puts("MISMATCH: the counter is not 1");
      tdm_release_lock(COUNTER_LOCK);
    }
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
  if (rank == 0) puts("finished");
  return 0;
}
