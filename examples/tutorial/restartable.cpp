#include <tidemark/progress.hpp>

#include "../arguments.h"
#include "groundwater.h"

constexpr auto kMinimum = tidemark::Reduction::minimum;

enum Phase : uint32_t { kInitialize, kInitialized, kComputeRates, kRatesComputed, kUpdate };

int main(int argc, char** argv) {
  const size_t side_length = parse_argument(argc, argv, 1, "SIDE_LENGTH", 3, 500);
  const uint64_t step_count = parse_argument(argc, argv, 2, "STEP_COUNT", 1, 300);

  const tidemark::Worker worker(TDM_RESTARTABLE | TDM_ANY_WORKER_COUNT);
  const size_t rank = worker.get_rank();
  const size_t worker_count = worker.get_worker_count();
  const auto heights = tidemark::map_array<double>("heights", side_length, side_length);
  const auto rates = tidemark::map_array<double>("rates", side_length, side_length);
  const Strip strip{heights, rates, side_length, side_length * rank / worker_count,
                    side_length * (rank + 1) / worker_count};

  tidemark::Progress progress(worker);
  for (uint64_t step = progress.get_step(); step < step_count; ++step) {
    if (step == 0) {
      progress.run_phase(kInitialize, [&] { initialize_heights(strip); });
      progress.run_barrier_phase(kInitialized);
    }
    if (rank == 0) print_progress(step);
    progress.run_phase(kComputeRates, [&] { contribute_value(0, kMinimum, compute_rates(strip)); });
    progress.run_barrier_phase(kRatesComputed);
    progress.run_phase(kUpdate, [&] { update_heights(strip, get_reduction(0, kMinimum)); });
    progress.finish_step();
  }
  if (rank == 0) print_checksum(heights);
}
