/* Usage: plumes STEP_COUNT SLOT_COUNT
 * In each step the ranks sum the exponential plumes of 12 sources over SLOT_COUNT arrays of 1 MiB.
 */
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

enum { kCellCount = TDM_MAX_SLOT_SIZE / sizeof(double), kSourceCount = 12 };
static double field[kCellCount];

static double compute_plume(int step, int source, int cell) {
  const double distance = fmod(source + cell * 1e-4, kSourceCount) / kSourceCount;
  return (step + 0.1) * exp(-600 * distance);
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  tdm_init_worker(0);
  const int rank = tdm_get_rank(), worker_count = tdm_get_worker_count();
  for (int step = 1; step <= atoi(argv[1]); ++step) {
    for (int source = rank; source < kSourceCount; source += worker_count) {
      for (int cell = 0; cell < kCellCount; ++cell) field[cell] = compute_plume(step, source, cell);
      for (int slot = 0; slot < atoi(argv[2]); ++slot)
        tdm_contribute_values(slot, TDM_SUM, field, kCellCount);
    }
    tdm_wait_barrier();
    tdm_get_reductions(0, TDM_SUM, field, kCellCount);
    double expected = 0;
    for (int source = 0; source < kSourceCount; ++source)
      expected += compute_plume(step, source, 7);
    if (fabs(field[7] - expected) > 1e-12 * expected) return 9;
    if (rank == 0) printf("STEP %d\n", step), fflush(stdout);
  }
  if (rank == 0) printf("DONE\n"), fflush(stdout);
  tdm_finalize_worker();
}
