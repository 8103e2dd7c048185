// Seeded race-free programs. Each rank also runs all ranks' writes on ordinary memory, and compares
// every value that it reads with that reference.
#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <mutex>
#include <random>
#include <thread>
#include <vector>

#include "scenario.h"

namespace tidemark::test {
namespace {

// The grid crosses the first boundary between two chunks of the address space, at 64 MiB.
constexpr size_t kGridSize = size_t{68} << 20;
constexpr size_t kCellCount = kGridSize / sizeof(uint32_t);
constexpr size_t kThreadCount = 2;
constexpr uint32_t kStepCount = 6;

// A grid of tiles, whose owners rotate over the ranks. One row of tiles makes column strips.
struct Layout {
  size_t row_length = 0;
  size_t tile_width = 0;
  size_t tile_height = 0;
  // The distance between the accessed cells of a row.
  size_t cell_stride = 0;
};

Layout generate_layout(std::mt19937& random) {
  // Half of the layouts have rows of whole pages.
  const size_t row_length = 1024 * (12 + random() % 60) + (random() % 2 == 0 ? 0 : random() % 1024);
  const size_t tile_row_count = 1 + random() % 3;
  return {row_length, row_length / (3 + random() % 6) + 1,
          kCellCount / row_length / tile_row_count + 1, 97 + random() % 900};
}

// Returns the mappings of the worker's memory file: the application's, and the library's alias.
std::vector<std::span<std::byte>> find_file_mappings() {
  std::vector<std::span<std::byte>> mappings;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("/memfd:tidemark-worker") == std::string::npos) continue;
    const uintptr_t begin = std::stoull(line, nullptr, 16);
    const uintptr_t end = std::stoull(line.substr(line.find('-') + 1), nullptr, 16);
    mappings.emplace_back(reinterpret_cast<std::byte*>(begin), end - begin);
  }
  return mappings;
}

class RandomProgram {
 public:
  RandomProgram(const Worker& worker, uint32_t seed) : rank_(worker.get_rank()), random_(seed) {}

  void run_steps() {
    for (uint32_t step = 1; step <= kStepCount; ++step) {
      if (step == 1 || random_() % 6 == 0) layout_ = generate_layout(random_);
      run_threads([&](size_t row) { write_row(row, step); });
      wait_barrier();
      disturb_memory();
      // All ranks draw the same numbers, and read different columns.
      const size_t column = (random_() + rank_ * layout_.tile_width) % layout_.row_length;
      const size_t row_stride = 1 + random_() % 8;
      run_threads([&](size_t row) {
        if (row % row_stride == 0) check_row(row, column, column + layout_.tile_width / 4);
      });
      wait_barrier();
    }
    if (rank_ == 0) run_threads([&](size_t row) { check_row(row, 0, layout_.row_length); });
  }

 private:
  template <class Visitor>
  void run_threads(const Visitor& visit_row) const {
    const size_t row_count = (kCellCount + layout_.row_length - 1) / layout_.row_length;
    std::vector<std::jthread> threads;
    threads.reserve(kThreadCount);
    for (size_t index = 0; index < kThreadCount; ++index) {
      threads.emplace_back([&, index] {
        const size_t end_row = row_count * (index + 1) / kThreadCount;
        for (size_t row = row_count * index / kThreadCount; row < end_row; ++row) visit_row(row);
      });
    }
  }

  // Calls visit_cell(index, column) for the accessed cells of `row` in [begin_column, end_column).
  template <class Visitor>
  void for_each_cell(size_t row, size_t begin_column, size_t end_column,
                     const Visitor& visit_cell) const {
    const size_t origin = row * layout_.row_length;
    end_column = std::min({end_column, layout_.row_length, kCellCount - origin});
    for (size_t column = begin_column - begin_column % layout_.cell_stride; column < end_column;
         column += layout_.cell_stride) {
      visit_cell(origin + column, column);
    }
  }

  void write_row(size_t row, uint32_t step) {
    for_each_cell(row, 0, layout_.row_length, [&](size_t index, size_t column) {
      const auto increment = static_cast<uint32_t>(index * step + 1);
      const size_t tile = column / layout_.tile_width + row / layout_.tile_height;
      if (tile % tdm_get_worker_count() == rank_) {
        EXPECT_HOLDS(cells_[index] == reference_[index]);
        cells_[index] += increment;
      }
      reference_[index] += increment;
    });
  }

  void check_row(size_t row, size_t begin_column, size_t end_column) const {
    for_each_cell(row, begin_column, end_column,
                  [&](size_t index, size_t) { EXPECT_HOLDS(cells_[index] == reference_[index]); });
  }

  // Makes the kernel reclaim pages, or allocate them as for mlockall(). The calls may fail, and
  // must not change any value.
  void disturb_memory() {
    const uint32_t action = random_() % 6;
    if (action >= 3) return;
    for (const std::span mapping : find_file_mappings()) {
      if (action == 0) {
        ::madvise(mapping.data(), mapping.size(), MADV_DONTNEED);
      } else {
        ::mlock(mapping.data(), mapping.size());
        if (action == 1) ::munlock(mapping.data(), mapping.size());
      }
    }
  }

  size_t rank_;
  std::mt19937 random_;
  Layout layout_;
  std::span<uint32_t> cells_ = map_array<uint32_t>("cells", kCellCount);
  std::vector<uint32_t> reference_ = std::vector<uint32_t>(kCellCount);
};

// Strips of bytes that all change by the same amount, which suits checked records. Their edges lie
// within words, and the commits of a step often restore the values that preceded the last one.
class StripProgram {
 public:
  StripProgram(const Worker& worker, uint32_t seed) : rank_(worker.get_rank()), random_(seed) {}

  void run_steps() {
    for (uint32_t step = 0; step < 2 * kStepCount; ++step) {
      if (step % 4 == 0) strip_size_ = 100 + random_() % 1500;
      const size_t shift = random_() % 4 == 0 ? random_() : 0;
      for (uint32_t commit_count = 1 + random_() % 3; commit_count > 0; --commit_count) {
        Lock lock(rank_);
        const std::scoped_lock guard(lock);
        add_to_strips(shift, random_() % 2 == 0 ? 1 : UINT8_MAX);
      }
      wait_barrier();
      EXPECT_HOLDS(std::ranges::all_of(bytes_, [&](uint8_t byte) { return byte == value_; }));
      wait_barrier();
    }
  }

 private:
  void add_to_strips(size_t shift, uint8_t increment) {
    const size_t period = strip_size_ * tdm_get_worker_count();
    const size_t first = (rank_ + shift) % tdm_get_worker_count() * strip_size_;
    for (size_t begin = first; begin < bytes_.size(); begin += period) {
      for (uint8_t& byte : bytes_.subspan(begin, std::min(strip_size_, bytes_.size() - begin))) {
        byte += increment;
      }
    }
    value_ += increment;
  }

  size_t rank_;
  std::mt19937 random_;
  size_t strip_size_ = 0;
  std::span<uint8_t> bytes_ = map_array<uint8_t>("bytes", size_t{6} << 20);
  uint8_t value_ = 0;
};

template <class Program>
void run_random_program(const Worker& worker) {
  const char* seed = std::getenv("PROGRAM_SEED");
  EXPECT_HOLDS(seed != nullptr);
  Program(worker, std::stoul(seed)).run_steps();
}

}  // namespace

Scenarios get_random_scenarios() {
  return {{"random_program", run_random_program<RandomProgram>},
          {"strip_program", run_random_program<StripProgram>}};
}

}  // namespace tidemark::test
