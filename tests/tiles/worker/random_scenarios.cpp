// Stencils on random tilings. Each rank compares them with its own serial computation.
#include <unistd.h>

#include <array>
#include <cstdio>
#include <thread>

#include "random_tiling.h"
#include "scenarios.h"

namespace tidemark::test {
namespace {

// Small integers are exact in both formats.
template <class Number>
Number combine_values(Number own_value, Number neighbour_value, size_t cell) {
  return static_cast<Number>((static_cast<size_t>(own_value + 2 * neighbour_value) + cell) % 1009);
}

// Step `step` reads level step % 2, and writes the other one.
template <class Number>
class Simulation {
 public:
  Simulation(uint64_t seed, size_t cell_count)
      : seed_(seed), cell_count_(cell_count), tiling_(seed, cell_count) {
    for (std::vector<Number>& level : expected_levels_) level.resize(tiling_.get_cell_count());
    for (size_t cell = 0; cell < tiling_.get_cell_count(); ++cell)
      neighbours_.push_back(tiling_.get_neighbour(cell, cell * 0x9e3779b97f4a7c15 >> 20));
    map_levels("");
  }

  void advance_expected_level(uint64_t step) {
    const std::vector<Number>& source = expected_levels_[step % 2];
    for (size_t cell = 0; cell < source.size(); ++cell) {
      if (!is_active(cell, step)) continue;
      expected_levels_[1 - step % 2][cell] =
          combine_values(source[cell], source[neighbours_[cell]], cell);
    }
  }

  void run_step(uint64_t step, size_t thread_count) {
    std::mt19937_64 random(seed_ + 1000 * step + tdm_get_rank());
    // A delayed rank opens its windows after its neighbours have committed this step.
    if (random() % 4 == 0) ::usleep(random() % 8000);
    if (random() % 8 == 0) check_gather(random, step);
    advance_expected_level(step);
    std::vector<std::thread> threads;
    for (size_t first = 1; first < thread_count; ++first)
      threads.emplace_back([=, this] { update_cells(step, first, thread_count); });
    update_cells(step, 0, thread_count);
    for (std::thread& thread : threads) thread.join();
  }

  void check_whole_array(uint64_t step) const {
    std::vector<Number> values(tiling_.get_cell_count());
    tdm_gather_cells(levels_[step % 2], nullptr, values.data(), values.size() * sizeof(Number));
    expect_true(values == expected_levels_[step % 2], "the serial array of seed " + get_name());
  }

  // Directly follows a barrier.
  void repartition_levels() {
    const std::array<Number*, 2> old_levels = levels_;
    tiling_ = RandomTiling(seed_, cell_count_, 1);
    map_levels(".new");
    for (const size_t level : {0, 1}) {
      tdm_copy_tiled_array(old_levels[level], levels_[level]);
      tdm_free_region((get_name() + "." + std::to_string(level)).c_str());
    }
    tdm_wait_barrier();
  }

 private:
  struct Update {
    size_t cell;
    size_t offset;
    size_t neighbour_offset;
  };

  std::string get_name() const { return std::to_string(seed_); }

  // Some pages are first written in a late step, and some never.
  bool is_active(size_t cell, uint64_t step) const {
    const size_t band = cell * 16 / tiling_.get_cell_count();
    return band % 4 != 1 || (band != 5 && step >= 2 * band);
  }

  void map_levels(const std::string& suffix) {
    const tdm_tiling* tiling = tiling_.declare_tiling(get_name() + suffix);
    for (const size_t level : {0, 1})
      levels_[level] =
          map_tiled_array<Number>(get_name() + suffix + "." + std::to_string(level), tiling);
    updates_.clear();
    for (size_t cell = 0; cell < tiling_.get_cell_count(); ++cell) {
      if (tiling_.get_owner(cell) != tdm_get_rank()) continue;
      updates_.push_back({cell, tiling_.get_offset(cell), tiling_.get_offset(neighbours_[cell])});
    }
  }

  void update_cells(uint64_t step, size_t first, size_t stride) const {
    const Number* source = levels_[step % 2];
    for (size_t index = first; index < updates_.size(); index += stride) {
      const auto [cell, offset, neighbour_offset] = updates_[index];
      if (!is_active(cell, step)) continue;
      const Number value = combine_values(source[offset], source[neighbour_offset], cell);
      levels_[1 - step % 2][offset] = value;
      if (value == expected_levels_[1 - step % 2][cell]) continue;
      expect_true(false, "the serial value of seed " + get_name() + ", step " +
                             std::to_string(step) + ", cell " + std::to_string(cell));
    }
  }

  void check_gather(std::mt19937_64& random, uint64_t step) const {
    std::vector<size_t> cells;
    const std::vector<tdm_slice> slices = tiling_.select_slices(random, cells);
    std::vector<Number> values(cells.size());
    tdm_gather_cells(levels_[step % 2], slices.data(), values.data(),
                     cells.size() * sizeof(Number));
    std::vector<Number> expected_values;
    expected_values.reserve(cells.size());
    for (const size_t cell : cells) expected_values.push_back(expected_levels_[step % 2][cell]);
    expect_true(values == expected_values, "the serial slices of seed " + get_name());
  }

  uint64_t seed_;
  size_t cell_count_;
  RandomTiling tiling_;
  std::vector<size_t> neighbours_;
  std::vector<Update> updates_;
  std::array<Number*, 2> levels_{};
  std::array<std::vector<Number>, 2> expected_levels_;
};

template <class Number>
void simulate_seed(uint64_t seed, size_t thread_count) {
  constexpr uint64_t kStepCount = 8;
  Simulation<Number> simulation(seed, 30'000);
  for (uint64_t step = 0; step < kStepCount; ++step) {
    if (step == kStepCount / 2) simulation.repartition_levels();
    simulation.run_step(step, thread_count);
    tdm_wait_barrier();
  }
  simulation.check_whole_array(kStepCount);
}

// Arguments: the first seed, the number of seeds, and the thread count.
void simulate_seeds(const Arguments& arguments) {
  const uint64_t first_seed = std::stoull(arguments[0]);
  for (uint64_t seed = first_seed; seed < first_seed + std::stoull(arguments[1]); ++seed)
    (seed % 2 == 0 ? simulate_seed<double> : simulate_seed<float>)(seed, std::stoull(arguments[2]));
}

// Arguments: a seed and the thread count. It is restartable, and runs until the file "stop" exists.
void simulate_until_stopped(const Arguments& arguments) {
  constexpr uint32_t kLastStepSlot = 0;
  Simulation<double> simulation(std::stoull(arguments[0]), 250'000);
  uint64_t step = 0;
  for (; step < tdm_get_barrier_count(); ++step) simulation.advance_expected_level(step);
  for (;; ++step) {
    double last_step = 0;
    tdm_get_reduction(kLastStepSlot, TDM_MINIMUM, &last_step);
    if (static_cast<double>(step) >= last_step) break;
    if (tdm_get_rank() == 0) {
      std::printf("step %lu\n", step);
      if (::access("stop", F_OK) == 0) last_step = std::min<double>(last_step, step + 10.0);
      tdm_contribute_value(kLastStepSlot, TDM_MINIMUM, last_step);
    }
    simulation.run_step(step, std::stoull(arguments[1]));
    tdm_wait_barrier();
  }
  simulation.check_whole_array(step);
}

}  // namespace

Scenarios list_random_scenarios() {
  return {{"seeds", simulate_seeds}, {"until_stopped", simulate_until_stopped}};
}

}  // namespace tidemark::test
