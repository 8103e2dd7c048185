// Frees its input before the step loop. Usage: solver STEP_MICROSECONDS ARENA_GIB
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <tidemark/progress.hpp>

constexpr size_t kCellCount = 1200, kInputCellCount = 1 << 20;
constexpr uint64_t kStepCount = 100;

int main(int, char** argv) {
  const tidemark::Worker worker(TDM_RESTARTABLE | TDM_ANY_WORKER_COUNT);
  const size_t rank = worker.get_rank(), worker_count = worker.get_worker_count();
  if (tdm_get_barrier_count() == 0) {
    tidemark::map_array<long>("input", kInputCellCount);
    tidemark::free_region("input");
  }
  // Only the used part of a heap takes memory.
  tdm_map_heap(static_cast<size_t>(atoi(argv[2])) << 30);
  const auto cells = tidemark::map_array<long>("cells", kCellCount);
  tidemark::Progress steps(worker, "steps");
  while (steps.get_step() < kStepCount) {
    steps.run_phase(0, [&] {
      for (size_t index = rank; index < kCellCount; index += worker_count) ++cells[index];
    });
    usleep(atoi(argv[1]));
    steps.finish_step();
  }
  long sum = 0;
  for (const long value : cells) sum += value;
  if (rank == 0) std::printf("sum %ld\n", sum);
}
