// With 3 workers. In step 2, the first incarnation of rank 1 pauses inside a split barrier until it
// is killed. There it must read the previous barrier's results, also after its restart.
#include <unistd.h>

#include <iostream>
#include <tidemark/collectives.hpp>
#include <tidemark/progress.hpp>

using namespace tidemark;

namespace {

// A double cannot hold its multiples plus a small number.
constexpr int64_t kLargeInteger = int64_t{1} << 60;

void expect_true(bool condition, const std::string& description) {
  if (!condition) throw std::runtime_error("wrong " + description);
}

void contribute_all(int rank, int64_t step) {
  contribute_values(0, Reduction::sum, std::vector<double>(rank + 1, static_cast<double>(step)));
  contribute_integer(0, Reduction::sum, kLargeInteger + step);
  contribute_integers(0, Reduction::minimum, std::array<int64_t, 2>{rank, -rank});
  contribute_location(0, Reduction::maximum, std::min(rank, 1), 10 * step - rank);
  if (rank == 1) broadcast_array(0, "step " + std::to_string(step));
}

void check_results(int64_t step) {
  const auto value = static_cast<double>(step);
  expect_true(get_reductions(0, Reduction::sum, 4) == std::vector{3 * value, 2 * value, value, 0.0},
              "sums");
  expect_true(get_integer_reduction(0, Reduction::sum) == 3 * (kLargeInteger + step),
              "integer sum");
  expect_true(
      get_integer_reductions(0, Reduction::minimum, 3) == std::vector<int64_t>{0, -2, INT64_MAX},
      "integer minima");
  const LocatedValue maximum = get_location(0, Reduction::maximum);
  expect_true(maximum.value == 1 && maximum.location == 10 * step - 2, "location");
  const std::vector<char> text = get_broadcast<char>(0);
  expect_true(std::string(text.begin(), text.end()) == "step " + std::to_string(step), "broadcast");
}

}  // namespace

int main() try {
  const Worker worker(TDM_RESTARTABLE);
  const int rank = worker.get_rank();
  const GridPart part =
      partition_grid(std::array<uint8_t, 6>{0, 4, 1, 1, 1, 1}, 3, TDM_COLUMNS, 1, 2);
  expect_true(part.rows.end == 2 && part.columns.begin == 2 && part.columns.end == 3, "grid part");
  expect_true(partition_indices(std::array<int64_t, 4>{3, 1, 1, 1}, 1, 2).begin == 1, "range");
  Progress progress(worker);
  while (progress.get_step() < 4) {
    const auto step = static_cast<int64_t>(progress.get_step());
    progress.run_phase(0, [&] { contribute_all(rank, 2 * step); });
    progress.run_barrier_phase(1);
    progress.run_phase(2, [&] { contribute_all(rank, 2 * step + 1); });
    progress.run_arrival_phase(3);
    progress.run_phase(4, [&] {
      if (rank == 1 && worker.get_restart_count() == 0 && step == 2) {
        std::cout << "paused" << std::endl;
        ::pause();
      }
      check_results(2 * step);
    });
    progress.complete_barrier();
    check_results(2 * step + 1);
    progress.finish_step();
  }
  if (rank == 0) std::cout << "passed" << std::endl;
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
