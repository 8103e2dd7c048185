#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <tidemark/progress.hpp>

constexpr auto kMaximum = tidemark::Reduction::maximum;
enum Phase : uint32_t { kBoundary, kEarlyInterior, kArrival, kInterior, kStepEnd };

int main(int, char** argv) {
  const bool is_inside = atoi(argv[1]);
  const tidemark::Worker worker(TDM_RESTARTABLE);
  const auto cells = tidemark::map_array<double>("cells", 2 * worker.get_worker_count());
  const auto update_cell = [&](size_t index) {
    cells[2 * worker.get_rank() + index] += std::max(tidemark::get_reduction(0, kMaximum), 0.0);
  };
  tidemark::Progress progress(worker);
  while (progress.get_step() < 100) {
    usleep(atoi(argv[2]));
    progress.run_phase(kBoundary, [&] {
      update_cell(0);
      tidemark::contribute_value(0, kMaximum, progress.get_step() + 1);
    });
    if (!is_inside) progress.run_phase(kEarlyInterior, [&] { update_cell(1); });
    progress.run_arrival_phase(kArrival);
    if (is_inside) progress.run_phase(kInterior, [&] { update_cell(1); });
    progress.complete_barrier();
    progress.advance_step();
  }
  if (worker.get_rank() == 0) std::printf("boundary %.0f, interior %.0f\n", cells[0], cells[1]);
}
