#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

enum { kCellCount = 1 << 17, kStepCount = 120, kEventStep = 100 };

int main(int argument_count, char** arguments) {
  const int is_control = strcmp(arguments[argument_count - 1], "control") == 0;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  void* grid;
  tdm_map_region("grid", 3 * kCellCount * sizeof(long), &grid);
  long* strip = (long*)grid + rank * kCellCount;
  for (int step = 0; step < kStepCount; ++step) {
    for (int cell = 1; cell < kCellCount; ++cell) strip[cell] += 1;
    if (step == kEventStep && fopen("optional_forcing.dat", "r") == NULL) {
      const int saved_errno = errno;
      tdm_acquire_lock(0);
      tdm_release_lock(0);
      const long error_number = is_control ? saved_errno : errno;
      for (int cell = 0; cell < kCellCount; ++cell) strip[cell] += error_number;
    }
    usleep(15000);
    tdm_wait_barrier();
  }
  wait_for_script(rank == 0);
  tdm_wait_barrier();
  if (rank == 0) puts("result: finished");
  tdm_finalize_worker();
  return 0;
}
