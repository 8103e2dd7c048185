// Usage: [uneven]. In every step, each slot's allocation is checked, freed and replaced by another
// rank. Runs until the file ./stop exists. With `uneven`, rank 1 counts one step more than the
// others. fixtures/version-1-heap holds a snapshot of this program, so its regions must not change.
#include <fmt/format.h>

#include <filesystem>
#include <tidemark/progress.hpp>

namespace {

constexpr uint64_t kSlotCount = 12;
// Holds the allocations of a few steps, so blocks must be reused.
constexpr size_t kArenaSize = 4096;
// After a resume, for every arena to be exhausted.
constexpr uint64_t kMinStepCount = 100;

void replace_allocation(uint64_t*& allocation, uint64_t slot, uint64_t step) {
  if (step != 0 && *allocation != (step - 1) * kSlotCount + slot) {
    throw std::runtime_error(fmt::format("wrong value in slot {} at step {}", slot, step));
  }
  tidemark::free_memory(allocation);
  allocation = tidemark::allocate_array<uint64_t>(1).data();
  *allocation = step * kSlotCount + slot;
}

}  // namespace

int main(int argument_count, char** /*arguments*/) try {
  using tidemark::Reduction;
  const tidemark::Worker worker(TDM_RESTARTABLE | TDM_ANY_WORKER_COUNT);
  const uint64_t rank = worker.get_rank();
  const uint64_t worker_count = worker.get_worker_count();
  tidemark::Progress progress(worker);
  tidemark::map_heap(kArenaSize);
  const std::span slots = tidemark::map_array<uint64_t*>("slots", kSlotCount);
  const uint64_t first_step = tdm_get_barrier_count();
  const uint64_t extra_step_count = argument_count > 1 && rank == 1 ? 1 : 0;
  if (first_step == 0 && extra_step_count != 0) progress.advance_step();
  if (rank == 0) fmt::print(stderr, "started at barrier {}\n", first_step);

  for (uint64_t step = first_step;; ++step) {
    if (progress.get_step() != step + extra_step_count) throw std::runtime_error("wrong step");
    if (step >= first_step + kMinStepCount && get_reduction(0, Reduction::maximum) == 1) return 0;
    progress.run_phase(0, [&] {
      for (uint64_t slot = (rank + step) % worker_count; slot < kSlotCount; slot += worker_count) {
        replace_allocation(slots[slot], slot, step);
      }
      contribute_value(0, Reduction::maximum, std::filesystem::exists("stop") ? 1 : 0);
    });
    progress.finish_step();
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
