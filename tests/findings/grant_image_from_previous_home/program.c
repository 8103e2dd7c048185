/* Usage: program DIRECTORY. A race-free program for 7 ranks, with one barrier per step.
   One page of rank 5's strip has cells, and two counters with a lock each. Rank 5 increments the
   first counter once. Rank 2 later writes the cells in every step, so that the page's home moves to
   it at the barrier of MOVE_STEP. In that step rank 4 tries to get the first lock without waiting,
   and otherwise takes it in the next step. In that next step, ranks 2 and 4 increment the second
   counter, and rank 4 also one in its own strip. The file in DIRECTORY only delays rank 4. */
#include <stdint.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "flag_files.h"

enum { RANK_COUNT = 7, STRIP_PAGE_COUNT = 64, CELL_COUNT = 500 };
enum {
  FIRST_LOCK = 0,
  SECOND_LOCK = 2,
  FIRST_WRITE_STEP = 9,
  MOVE_STEP = 12,
  STEP_COUNT = 16,
  INCREMENT_COUNT = 10
};

typedef struct {
  uint64_t cells[CELL_COUNT];
  uint64_t first_counter;
  uint64_t second_counter;
  char padding[4096 - (CELL_COUNT + 2) * 8];
} Page;

static uint64_t add_to_second_counter(Page* page, uint64_t increment) {
  tdm_acquire_lock(SECOND_LOCK);
  if (increment != 0) page->second_counter += increment;
  const uint64_t value = page->second_counter;
  tdm_release_lock(SECOND_LOCK);
  return value;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  void* address;
  tdm_map_region("grid", RANK_COUNT * STRIP_PAGE_COUNT * sizeof(Page), &address);
  Page* page = (Page*)address + 5 * STRIP_PAGE_COUNT;
  int has_timed_out = 0;
  for (int step = 1; step <= STEP_COUNT; ++step) {
    if (rank == 4 && step == 2 && *(volatile uint64_t*)page->cells != 0)
      puts("MISMATCH: an unwritten cell is not 0");
    /* This connects every pair of nodes. */
    for (int peer = 0; step == 1 && peer < RANK_COUNT; ++peer) {
      tdm_acquire_lock(peer);
      tdm_release_lock(peer);
    }
    if (rank == 5 && step == 3) {
      tdm_acquire_lock(FIRST_LOCK);
      ++page->first_counter;
      tdm_release_lock(FIRST_LOCK);
    }
    if (rank == 2 && step >= FIRST_WRITE_STEP) {
      for (int cell = 0; cell < CELL_COUNT; ++cell)
        page->cells[cell] = (1000ul * step + cell) * 0x9e3779b97f4a7c15;
    }
    if (rank == 4 && step == MOVE_STEP) {
      puts("ready");
      wait_for_flag_file(arguments[1], "start", 5000);
      has_timed_out = tdm_try_acquire_lock(FIRST_LOCK, 0) == TDM_TIMED_OUT;
      if (!has_timed_out) tdm_release_lock(FIRST_LOCK);
    }
    if (rank == 2 && step == MOVE_STEP + 1) {
      for (int index = 0; index < INCREMENT_COUNT; ++index) add_to_second_counter(page, 1);
    }
    if (rank == 4 && step == MOVE_STEP + 1) {
      while (add_to_second_counter(page, 0) != INCREMENT_COUNT) usleep(5000);
      tdm_acquire_lock(rank);
      ++((Page*)address)[rank * STRIP_PAGE_COUNT].first_counter;
      tdm_release_lock(rank);
      if (has_timed_out) {
        tdm_acquire_lock(FIRST_LOCK);
        if (page->first_counter != 1) puts("MISMATCH: the first counter is not 1");
        tdm_release_lock(FIRST_LOCK);
      }
      add_to_second_counter(page, 1);
    }
    tdm_wait_barrier();
  }
  if (page->second_counter != INCREMENT_COUNT + 1) {
    printf("MISMATCH: rank %d reads %lu after %d increments\n", rank,
           (unsigned long)page->second_counter, INCREMENT_COUNT + 1);
  }
  tdm_finalize_worker();
  if (rank == 4) printf("finished, has_timed_out = %d\n", has_timed_out);
  return 0;
}
