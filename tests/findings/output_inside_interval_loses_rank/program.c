/* The three ranks write alternate bytes of "cells", and each also has a part of "strips", which it
   changes in the earlier steps. The argument is "lock" or "split". */
#include <pthread.h>
#include <string.h>
#include <sys/random.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

enum { kRankCount = 3, kCellCount = 3 << 20, kStripSize = 8 << 20, kStepCount = 20 };

static unsigned seed;

static void* draw_seed(void* unused) {
  if (getrandom(&seed, sizeof seed, 0) != sizeof seed) abort();
  return unused;
}

/* It is never 0. */
static unsigned char get_value(int index, unsigned rank_seed) {
  return 1 + (rank_seed + index / 7) % 255;
}

static void write_cells(unsigned char* cells, int rank) {
  for (int index = rank; index < kCellCount; index += kRankCount)
    cells[index] = get_value(index, seed);
}

static void write_random_cells(unsigned char* cells, unsigned char* strip) {
  pthread_t thread;
  pthread_create(&thread, NULL, draw_seed, NULL);
  pthread_join(thread, NULL);
  write_cells(cells, 1);
  memset(strip, get_value(0, seed), kStripSize / 2);
  FILE* file = fopen("seed", "w");
  fprintf(file, "%u\n", seed);
  fclose(file);
  wait_for_script(1);
}

/* Rank 1 has made its writes, and cannot commit them before "inspected" exists. */
static int count_early_values(const unsigned char* cells, int is_split) {
  wait_for_script(0);
  int count = !is_split && tdm_try_acquire_lock(0, 200) != TDM_TIMED_OUT;
  tdm_acquire_lock(1);
  for (int index = 1; index < kCellCount; index += kRankCount) count += cells[index] != 0;
  tdm_release_lock(1);
  fclose(fopen("inspected", "w"));
  return count;
}

static int count_wrong_values(const unsigned char* cells, const unsigned char* strips) {
  unsigned written_seed = 0;
  if (fscanf(fopen("seed", "r"), "%u", &written_seed) != 1) abort();
  int count = 0;
  for (int index = 0; index < kCellCount; ++index)
    count += cells[index] != get_value(index, index % kRankCount == 1 ? written_seed : 0);
  for (int index = 0; index < kRankCount * kStripSize; ++index) {
    const int is_random = index >= kStripSize && index < kStripSize + kStripSize / 2;
    count += strips[index] != (is_random ? get_value(0, written_seed) : kStepCount);
  }
  return count;
}

int main(int argument_count, char** arguments) {
  const int is_split = strcmp(arguments[argument_count - 1], "split") == 0;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  unsigned char *cells, *strips;
  tdm_map_region("cells", kCellCount, (void**)&cells);
  tdm_map_region("strips", kRankCount * kStripSize, (void**)&strips);
  for (int step = 1; step <= kStepCount; ++step) {
    memset(strips + rank * kStripSize, step, kStripSize);
    tdm_wait_barrier();
  }
  int early_count = 0;
  if (rank == 1) {
    is_split ? tdm_arrive_at_barrier() : tdm_acquire_lock(0);
    write_random_cells(cells, strips + kStripSize);
    while (access("inspected", F_OK) != 0) usleep(10000);
    is_split ? tdm_complete_barrier() : tdm_release_lock(0);
  } else {
    write_cells(cells, rank);
    if (is_split) tdm_wait_barrier();
    if (rank == 0) early_count = count_early_values(cells, is_split);
  }
  tdm_wait_barrier();
  if (rank == 0)
    printf("result: %d wrong, %d early\n", count_wrong_values(cells, strips), early_count);
  return tdm_finalize_worker();
}
