// Usage: tidemark-example-time-step [STEP_COUNT]
//
// Solves Burgers' equation on a periodic line, restartably. The largest speed of all cells limits
// the time step, and a reduction delivers it with the one barrier of each step, without a lock.
#include <cmath>
#include <iostream>
#include <tidemark/progress.hpp>

#include "arguments.h"

namespace {

using tidemark::Reduction;

constexpr size_t kCellCount = 4096;
constexpr double kCourantNumber = 0.9;
enum Slot : uint32_t { kSpeedSlot, kMomentumSlot };

double compute_initial_speed(size_t cell) { return cell < kCellCount / 4 ? 2 : 1; }

// The upwind scheme for positive speeds, with cells of length 1.
double compute_next_speed(std::span<const double> speeds, size_t cell, double time_step) {
  const double upwind_speed = speeds[(cell + kCellCount - 1) % kCellCount];
  return speeds[cell] - time_step * (speeds[cell] * speeds[cell] - upwind_speed * upwind_speed) / 2;
}

}  // namespace

int main(int argc, char** argv) try {
  const uint64_t step_count = parse_argument(argc, argv, 1, "STEP_COUNT", 1, 100);
  const tidemark::Worker worker(TDM_RESTARTABLE | TDM_ANY_WORKER_COUNT);
  const size_t first_cell = kCellCount * worker.get_rank() / worker.get_worker_count();
  const size_t end_cell = kCellCount * (worker.get_rank() + 1) / worker.get_worker_count();
  const std::span buffers = tidemark::map_array<double>("speeds", 2 * kCellCount);
  tidemark::Progress progress(worker);

  // Step 0 stores the initial state.
  while (progress.get_step() <= step_count) {
    const uint64_t step = progress.get_step();
    const std::span speeds = buffers.subspan((step + 1) % 2 * kCellCount, kCellCount);
    const std::span next_speeds = buffers.subspan(step % 2 * kCellCount, kCellCount);
    const double time_step =
        kCourantNumber / tidemark::get_reduction(kSpeedSlot, Reduction::maximum);
    progress.run_phase(0, [&] {
      double max_speed = 0;
      double momentum = 0;
      for (size_t cell = first_cell; cell < end_cell; ++cell) {
        next_speeds[cell] =
            step == 0 ? compute_initial_speed(cell) : compute_next_speed(speeds, cell, time_step);
        max_speed = std::max(max_speed, next_speeds[cell]);
        momentum += next_speeds[cell];
      }
      tidemark::contribute_value(kSpeedSlot, Reduction::maximum, max_speed);
      tidemark::contribute_value(kMomentumSlot, Reduction::sum, momentum);
    });
    progress.finish_step();
  }

  // The scheme conserves momentum and creates no new maximum.
  const double max_speed = tidemark::get_reduction(kSpeedSlot, Reduction::maximum);
  const double momentum = tidemark::get_reduction(kMomentumSlot, Reduction::sum);
  if (worker.get_rank() == 0) {
    std::cout << "time-step: maximum speed " << max_speed << ", momentum " << momentum << std::endl;
  }
  return max_speed <= 2 && std::abs(momentum - 1.25 * kCellCount) < 1e-6 ? 0 : 1;
} catch (const tidemark::Error& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
