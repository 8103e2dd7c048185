// Column strips with random shapes. Every cell has a closed form, which each read checks.
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <random>
#include <thread>

#include "scenario.h"

namespace tidemark::test {
namespace {

constexpr uint64_t kLockId = 1;
constexpr size_t kHaloWidth = 2;
// FirstTouchSurvey ignores smaller regions.
constexpr size_t kMinCellsPerRank = (size_t{4} << 20) / sizeof(uint64_t);

uint64_t mix_values(uint64_t first, uint64_t second) {
  const uint64_t product = (first * 0x9e3779b97f4a7c15 + second + 1) * 0xbf58476d1ce4e5b9;
  return (product ^ product >> 29) * 0x94d049bb133111eb >> 7;
}

struct Rectangle {
  size_t first_row = 0;
  size_t end_row = 0;
  size_t first_column = 0;
  size_t end_column = 0;
};

// Two arrays, of which each step writes one and reads the other. A header precedes their rows.
class Grid {
 public:
  Grid(uint64_t seed, unsigned thread_count) : seed_(seed), thread_count_(thread_count) {
    std::mt19937_64 random(seed);
    const size_t max_width = 16 << random() % 6;
    for (unsigned rank = 0; rank < get_worker_count(); ++rank)
      strip_bounds_.push_back(strip_bounds_.back() + 1 + random() % max_width);
    row_size_ = std::max<size_t>(strip_bounds_.back(), 2048) + random() % 8192;
    if (random() % 4 == 0) row_size_ += 512 - row_size_ % 512;
    row_count_ = (kMinCellsPerRank * get_worker_count() << random() % 3) / row_size_ + 1;
    header_size_ = 1 + random() % 1000;
    for (size_t index = 0; index < arrays_.size(); ++index)
      arrays_[index] = map_array<uint64_t>(kNames[index], header_size_ + row_count_ * row_size_);
  }

  void run_step(uint64_t step) {
    // The first step reveals the columns. Some later ones use the other direction.
    const bool uses_rows = step != 0 && mix_values(seed_, step) % 5 == 0;
    const size_t rank = get_rank();
    const Rectangle part =
        uses_rows ? Rectangle{row_count_ * rank / get_worker_count(),
                              row_count_ * (rank + 1) / get_worker_count(), 0, strip_bounds_.back()}
                  : Rectangle{0, row_count_, strip_bounds_[rank], strip_bounds_[rank + 1]};
    if (step % 3 == 2) {
      // The acquire stages these values. The step supersedes them, also with the twins' values.
      visit_rows(part, [&](size_t row) {
        for (size_t column = part.first_column; column < part.end_column; ++column)
          get_cell(step, row, column) = ~column;
      });
      tdm_acquire_lock(kLockId);
      ++arrays_[0][0];
    }
    visit_rows(part, [&](size_t row) {
      const size_t end_column =
          uses_rows && row % 4 == 0 ? row_size_ : std::min(part.end_column + kHaloWidth, row_size_);
      for (size_t column = std::max(part.first_column, kHaloWidth) - kHaloWidth;
           step != 0 && column < end_column; ++column) {
        check_equal(get_cell(step - 1, row, column), compute_cell(step - 1, row, column), "cell",
                    row * row_size_ + column);
      }
      for (size_t column = part.first_column; column < part.end_column; ++column)
        get_cell(step, row, column) = compute_cell(step, row, column);
    });
    if (step % 3 == 2) tdm_release_lock(kLockId);
  }

  void check_counter(uint64_t step_count) const {
    check_equal(arrays_[0][0], step_count / 3 * get_worker_count(), "counter");
  }
  static void free_regions() {
    for (const char* name : kNames) tdm_free_region(name);
  }

 private:
  static constexpr std::array kNames{"even", "odd"};

  volatile uint64_t& get_cell(uint64_t step, size_t row, size_t column) const {
    return arrays_[step % 2][header_size_ + row * row_size_ + column];
  }
  // A quarter of the rows keep their values in a step. The others change in their low bits, which
  // gives delta and checked records.
  uint64_t compute_cell(uint64_t step, size_t row, size_t column) const {
    if (column >= strip_bounds_.back()) return 0;
    while (step >= 2 && mix_values(seed_ + step, row) % 4 == 0) step -= 2;
    return mix_values(seed_, row) + column * 1000 + mix_values(step, row + column) % 65536;
  }
  template <class Visitor>
  void visit_rows(const Rectangle& part, const Visitor& visit) const {
    const auto visit_band = [&](size_t index) {
      const size_t count = part.end_row - part.first_row;
      for (size_t row = count * index / thread_count_; row < count * (index + 1) / thread_count_;
           ++row) {
        visit(part.first_row + row);
      }
    };
    std::vector<std::jthread> threads;
    for (unsigned index = 1; index < thread_count_; ++index)
      threads.emplace_back(visit_band, index);
    visit_band(0);
  }

  uint64_t seed_;
  unsigned thread_count_;
  // All sizes count cells.
  std::vector<size_t> strip_bounds_{0};
  size_t row_size_ = 0;
  size_t row_count_ = 0;
  size_t header_size_ = 0;
  std::array<uint64_t*, 2> arrays_{};
};

// Passes barriers while the file at `path` exists.
void wait_while_paused(const std::string& path) {
  for (;; ::usleep(10'000)) {
    tdm_contribute_value(0, TDM_MAXIMUM, get_rank() == 0 && ::access(path.c_str(), F_OK) == 0);
    tdm_wait_barrier();
    double is_paused = 0;
    tdm_get_reduction(0, TDM_MAXIMUM, &is_paused);
    if (is_paused == 0) return;
  }
}

// Arguments: SEED GRID_COUNT STEP_COUNT THREAD_COUNT DIRECTORY. Rank 0 prints the number N of each
// finished step, counted over all grids. DIRECTORY/pause-N holds the job after every fourth step.
void sweep_columns(const Arguments& arguments) {
  const uint64_t step_count = std::stoull(arguments.at(2));
  for (uint64_t index = 0; index < std::stoull(arguments.at(1)); ++index) {
    Grid grid(mix_values(std::stoull(arguments.at(0)), index), std::stoul(arguments.at(3)));
    tdm_wait_barrier();
    for (uint64_t step = 0; step < step_count; ++step) {
      grid.run_step(step);
      tdm_wait_barrier();
      const uint64_t number = index * step_count + step;
      if (get_rank() == 0) fmt::print("step {} finished\n", number);
      std::fflush(stdout);
      if (number % 4 == 3) wait_while_paused(fmt::format("{}/pause-{}", arguments.at(4), number));
    }
    grid.check_counter(step_count);
    Grid::free_regions();
    tdm_wait_barrier();
  }
}

}  // namespace

Scenarios get_column_scenarios() { return {{"sweep_columns", {sweep_columns}}}; }

}  // namespace tidemark::test
