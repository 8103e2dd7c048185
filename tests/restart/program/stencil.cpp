// A solver with hidden state: a generator, a private array, a counter under a lock and a file.
#include <unistd.h>

#include <barrier>
#include <cinttypes>
#include <cstdio>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "scenarios.h"

namespace tidemark::test {
namespace {

// Rows are no multiple of the page size, so ranks share pages.
constexpr size_t kColumnCount = 2500;

struct Part {
  size_t first_row, end_row, first_column, end_column;
};

class Stencil {
 public:
  explicit Stencil(bool is_split_by_columns) {
    const size_t count = tdm_get_worker_count();
    const auto split = [&](size_t size, size_t index) { return 1 + (size - 2) * index / count; };
    part_ =
        is_split_by_columns
            ? Part{1, row_count_ - 1, split(kColumnCount, rank_), split(kColumnCount, rank_ + 1)}
            : Part{split(row_count_, rank_), split(row_count_, rank_ + 1), 1, kColumnCount - 1};
  }

  // Updates every `stride`-th row from `offset`.
  void update_rows(size_t offset, size_t stride) {
    const uint64_t* source = grids_[step_ % 2];
    uint64_t* target = grids_[1 - step_ % 2];
    for (size_t row = part_.first_row + offset; row < part_.end_row; row += stride) {
      for (size_t column = part_.first_column; column < part_.end_column; ++column) {
        const size_t cell = row * kColumnCount + column;
        target[cell] = 3 * source[cell - 1] + 5 * source[cell + 1] + cell + forcing_ +
                       7 * source[cell - kColumnCount] + 9 * source[cell + kColumnCount];
        row_sums_[row] = 31 * row_sums_[row] + target[cell];
      }
    }
  }

  template <class Update>
  void run_steps(Update&& update) {
    std::FILE* gauge = std::fopen(("gauge-" + std::to_string(rank_)).c_str(), "w");
    // The last steps then wait until the file "stop" exists.
    const bool awaits_stop = get_parameter("AWAITS_STOP", 0) != 0;
    const size_t step_count = get_parameter("STEP_COUNT", 12);
    for (; step_ < step_count; ++step_) {
      while (awaits_stop && step_ + 3 == step_count && ::access("stop", F_OK) != 0) ::usleep(10000);
      forcing_ = generator_();
      update();
      pass_kill_point();
      add_to_counter();
      std::fprintf(gauge, "%zu %" PRIu64 "\n", step_, row_sums_[part_.first_row]);
      std::fflush(gauge);
      pass_kill_point();
      wait_barrier();
      std::printf("rank %zu step %zu sum %.0f\n", rank_, step_, get_sum());
    }
    std::fclose(gauge);
    uint64_t checksum = *counter_;
    for (const uint64_t sum : row_sums_) checksum = 31 * checksum + sum;
    std::printf("rank %zu checksum %" PRIu64 "\n", rank_, checksum);
  }

 private:
  static double get_sum() {
    double sum = 0;
    tdm_get_reduction(0, TDM_SUM, &sum);
    return sum;
  }

  void add_to_counter() {
    tdm_acquire_lock(1);
    *counter_ += forcing_;
    pass_kill_point();
    tdm_release_lock(1);
  }

  void wait_barrier() {
    tdm_contribute_value(0, TDM_SUM, static_cast<double>(row_sums_[part_.end_row - 1] % 1000));
    if (step_ % 2 == 0) {
      tdm_wait_barrier();
    } else {
      tdm_arrive_at_barrier();
      pass_kill_point();
      tdm_complete_barrier();
    }
    pass_kill_point();
  }

  const size_t rank_ = tdm_get_rank();
  const size_t row_count_ = get_parameter("ROW_COUNT", 90);
  uint64_t* const grids_[2] = {map_elements<uint64_t>("even", row_count_* kColumnCount),
                               map_elements<uint64_t>("odd", row_count_* kColumnCount)};
  uint64_t* const counter_ = map_elements<uint64_t>("counter", 1);
  Part part_{};
  size_t step_ = 0;
  std::mt19937_64 generator_{rank_};
  uint64_t forcing_ = 0;
  std::vector<uint64_t> row_sums_ = std::vector<uint64_t>(row_count_);
};

void run_stencil(bool is_split_by_columns) {
  Stencil stencil(is_split_by_columns);
  stencil.run_steps([&] { stencil.update_rows(0, 1); });
}

}  // namespace

void run_row_stencil() { run_stencil(false); }
void run_column_stencil() { run_stencil(true); }

void run_threaded_stencil() {
  constexpr size_t kThreadCount = 3;
  Stencil stencil(false);
  std::barrier barrier(kThreadCount);
  bool is_finished = false;
  std::vector<std::jthread> threads;
  for (size_t index = 1; index < kThreadCount; ++index) {
    threads.emplace_back([&, index] {
      for (barrier.arrive_and_wait(); !is_finished; barrier.arrive_and_wait()) {
        stencil.update_rows(index, kThreadCount);
        barrier.arrive_and_wait();
      }
    });
  }
  stencil.run_steps([&] {
    barrier.arrive_and_wait();
    stencil.update_rows(0, kThreadCount);
    barrier.arrive_and_wait();
  });
  is_finished = true;
  barrier.arrive_and_wait();
}

}  // namespace tidemark::test
