#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

/* The first steps do not overlap, and make barriers refresh the pages instead of invalidating them.
 */
enum {
  ROW_COUNT = 16,
  ROW_LENGTH = 512,
  OWN_COLUMN_COUNT = 128,
  STEP_COUNT = 50,
  FIRST_OVERLAPPING_STEP = 20
};
static long *grid, step, old_value_sum;
static volatile long constant_sum;
static int rank;

static void* update_cells(void* unused) {
  for (int column = rank * OWN_COLUMN_COUNT; column < (rank + 1) * OWN_COLUMN_COUNT; ++column) {
    for (int row = 0; row < ROW_COUNT; ++row) {
      old_value_sum += grid[row * ROW_LENGTH + column];
      grid[row * ROW_LENGTH + column] = step + 1;
      for (volatile int iteration = 0; iteration < 5000; ++iteration) {
      }
    }
  }
  return unused;
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  rank = tdm_get_rank();
  tdm_map_region("grid", sizeof(long) * ROW_COUNT * ROW_LENGTH, (void**)&grid);
  for (step = 0; step < STEP_COUNT; ++step) {
    const int is_overlapping = atoi(arguments[1]) && step >= FIRST_OVERLAPPING_STEP;
    pthread_t thread;
    tdm_arrive_at_barrier();
    if (!is_overlapping) tdm_complete_barrier();
    pthread_create(&thread, NULL, update_cells, NULL);
    if (is_overlapping) usleep(1000), tdm_complete_barrier();
    /* The last column is constant. */
    for (int row = 1; row <= ROW_COUNT; ++row) constant_sum += grid[row * ROW_LENGTH - 1];
    pthread_join(thread, NULL);
  }
  tdm_wait_barrier();
  if (rank != 0) printf("process %d\n", getpid());
  sleep(2);
  tdm_wait_barrier();
  const long expected_sum = (long)ROW_COUNT * OWN_COLUMN_COUNT * STEP_COUNT * (STEP_COUNT - 1) / 2;
  printf("rank %d: %s sum %ld, expected %ld\n", rank,
         old_value_sum == expected_sum ? "correct" : "wrong", old_value_sum, expected_sum);
  tdm_finalize_worker();
}
