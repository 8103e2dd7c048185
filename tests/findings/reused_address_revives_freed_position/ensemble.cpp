// Runs the members of an ensemble in turn. Usage: ensemble STEP_MICROSECONDS ARENA_GIB
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <tidemark/progress.hpp>

constexpr size_t kCellCount = 1200;
constexpr uint64_t kMemberCount = 4, kStepCount = 40;
enum Phase : uint32_t { kMemberDone, kFree, kFreed };

int main(int, char** argv) {
  const tidemark::Worker worker(TDM_RESTARTABLE | TDM_ANY_WORKER_COUNT);
  const size_t rank = worker.get_rank(), worker_count = worker.get_worker_count();
  // Only the used part of a heap takes memory.
  tdm_map_heap(static_cast<size_t>(atoi(argv[2])) << 30);
  const auto cells = tidemark::map_array<long>("cells", kCellCount);
  tidemark::Progress members(worker, "members");
  while (members.get_step() < kMemberCount) {
    usleep(rank * 100'000);  // The ranks do not start a member at the same time.
    tidemark::Progress steps(worker, "steps");
    while (steps.get_step() < kStepCount) {
      steps.run_locked_phase(0, tidemark::Lock(0), [&] {
        for (size_t index = rank; index < kCellCount; index += worker_count) ++cells[index];
      });
      usleep(atoi(argv[1]));
      steps.advance_step();
    }
    members.run_barrier_phase(kMemberDone);
    members.run_phase(kFree, [&] {
      if (rank == 0) tidemark::free_region("steps");
    });
    members.run_barrier_phase(kFreed);
    members.finish_step();
  }
  long sum = 0;
  for (const long value : cells) sum += value;
  if (rank == 0) std::printf("sum %ld\n", sum);
}
