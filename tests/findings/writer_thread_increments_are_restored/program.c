/* In each step a thread changes another page of a static and of an allocated array, and writes a
 * file. The result has the number of wrong cells. */
#include <pthread.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

enum { kStepCount = 16, kCellCount = 1 << 20, kStride = kCellCount / kStepCount };

static long static_cells[kCellCount];
static long* allocated_cells;
static long step;

static void* write_output(void* path) {
  static_cells[step * kStride] = allocated_cells[step * kStride] = -step;
  FILE* file = fopen(path, "w");
  fprintf(file, "%ld\n", step);
  fclose(file);
  return NULL;
}

int main(void) {
  allocated_cells = malloc(sizeof static_cells);
  for (long index = 0; index < kCellCount; ++index)
    static_cells[index] = allocated_cells[index] = index + 1;
  tdm_init_worker(0);
  char path[32];
  snprintf(path, sizeof path, "step-%d", tdm_get_rank());
  for (step = 0; step < kStepCount; ++step) {
    pthread_t thread;
    pthread_create(&thread, NULL, write_output, path);
    pthread_join(thread, NULL);
    tdm_wait_barrier();
  }
  wait_for_script(tdm_get_rank() == 1);
  tdm_wait_barrier();
  int error_count = 0;
  for (long index = 0; index < kCellCount; ++index) {
    const long expected = index % kStride == 0 ? -index / kStride : index + 1;
    error_count += static_cells[index] != expected || allocated_cells[index] != expected;
  }
  if (tdm_get_rank() == 1) printf("result: %d %d\n", error_count, tdm_get_restart_count() != 0);
  return tdm_finalize_worker();
}
