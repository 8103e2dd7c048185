// Usage: PROGRAM KILL_STEP KILL_HALF [raw]. See ../split_barrier_test.cpp. With "raw", the halves
// are tdm_arrive_at_barrier and tdm_complete_barrier.
#include <csignal>
#include <iostream>
#include <string>
#include <tidemark/progress.hpp>

using namespace tidemark;

int main(int argc, char** argv) try {
  const uint64_t kill_index = 2 * std::stoul(argv[1]) + std::stoul(argv[2]);
  const bool is_raw = argc > 3;
  const Worker worker(TDM_RESTARTABLE);
  const auto totals = map_array<double>("totals", 3);
  Progress progress(worker);
  tdm_position* position = nullptr;
  tdm_map_position("tidemark.progress", &position);
  const auto add_values = [&] {
    totals[worker.get_rank()] +=
        get_reduction(5, Reduction::sum) + static_cast<double>(1000 * worker.get_barrier_count());
  };
  for (; progress.get_step() < 3; progress.finish_step()) {
    for (uint32_t half = 0; half < 2; ++half) {
      const uint64_t index = 2 * progress.get_step() + half;
      progress.run_phase(4 * half, [&] { contribute_value(5, Reduction::sum, index + 1); });
      int has_arrived = 0;
      if (is_raw) tdm_begin_phase(position, 4 * half + 1, &has_arrived);
      if (!is_raw) progress.run_arrival_phase(4 * half + 1);
      if (has_arrived != 0) arrive_at_barrier();
      if (index == kill_index && worker.get_rank() == 1 && worker.get_restart_count() == 0) {
        std::raise(SIGKILL);
      }
      progress.run_phase(4 * half + 2, add_values);
      has_arrived != 0 ? complete_barrier() : progress.complete_barrier();
      progress.run_phase(4 * half + 3, add_values);
    }
  }
  if (worker.get_rank() == 0) std::cout << totals[0] + totals[1] + totals[2] << '\n';
} catch (const Error& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
