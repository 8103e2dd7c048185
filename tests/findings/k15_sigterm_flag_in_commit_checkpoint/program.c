/* Updates a 32 MiB grid in column strips or row strips (argv[1]). SIGTERM sets a flag, at which the
 * program dies of SIGTERM after the current step. */
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>

enum { kRowCount = 8192, kColumnCount = 512, kStepCount = 24 };
static volatile sig_atomic_t is_stopping;

static void request_stop(int signal_number) { is_stopping = 1; }

int main(int argc, char** argv) {
  signal(SIGTERM, request_stop);
  tdm_init_worker(0);
  const int rank = tdm_get_rank(), worker_count = tdm_get_worker_count(),
            has_columns = strcmp(argv[1], "columns") == 0;
  uint64_t* grid;
  tdm_map_region("grid", (size_t)kRowCount * kColumnCount * 8, (void**)&grid);
  for (int step = 0; step < kStepCount; ++step) {
    if (rank == 1) printf("step %d\n", step), fflush(stdout);
    for (size_t row = 0; row < kRowCount; ++row) {
      for (size_t column = 0; column < kColumnCount; ++column) {
        const int owner =
            has_columns ? column * worker_count / kColumnCount : row * worker_count / kRowCount;
        if (owner == rank)
          grid[row * kColumnCount + column] +=
              (row * kColumnCount + column + step) * 0x9E3779B97F4A7C15u;
      }
    }
    tdm_wait_barrier();
    if (is_stopping) signal(SIGTERM, SIG_DFL), raise(SIGTERM);
  }
  return tdm_finalize_worker();
}
