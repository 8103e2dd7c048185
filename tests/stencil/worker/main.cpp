// Diffuses a quantity on row strips, and compares the result with a private computation.
// Usage: stencil_test_worker exclusive|overlapping STEP_COUNT
//
// With `overlapping`, each rank writes its strip twice per step, and also writes unused cells in
// the next rank's strip. Twins and inputs of predictions then change while their diffs are in
// transit.
#include <cstdio>
#include <random>
#include <string>
#include <tidemark/progress.hpp>
#include <vector>

namespace {

constexpr size_t kStride = 1021;
constexpr size_t kStripRowCount = 400;
constexpr size_t kUnusedColumn = kStride - 1;

enum Phase : uint32_t { kInitialize, kInitialized, kUpdate, kOverlap };

void initialize_rows(double* grid, size_t begin_row, size_t end_row) {
  for (size_t row = begin_row; row < end_row; ++row) {
    std::mt19937_64 generator(row);
    for (size_t column = 0; column < kUnusedColumn; ++column) {
      grid[row * kStride + column] = std::uniform_real_distribution(1.0, 2.0)(generator);
    }
  }
}

void update_rows(const double* source, double* target, size_t begin_row, size_t end_row,
                 double rate) {
  for (size_t row = begin_row; row < end_row; ++row) {
    for (size_t cell = row * kStride + 1; cell + 1 < row * kStride + kUnusedColumn; ++cell) {
      target[cell] = source[cell] + rate * (source[cell - 1] + source[cell + 1] - 4 * source[cell] +
                                            source[cell - kStride] + source[cell + kStride]);
    }
  }
}

void write_unused_cell(double* grid, size_t strip, uint64_t step) {
  const size_t row = strip * kStripRowCount + step * 37 % kStripRowCount;
  grid[row * kStride + kUnusedColumn] = static_cast<double>(step + 1);
}

std::vector<double> compute_expected_grid(size_t strip_count, uint64_t step_count,
                                          bool is_overlapping) {
  const size_t row_count = strip_count * kStripRowCount;
  std::vector grids(2, std::vector<double>(row_count * kStride));
  for (auto& grid : grids) initialize_rows(grid.data(), 0, row_count);
  for (uint64_t step = 0; step < step_count; ++step) {
    update_rows(grids[step % 2].data(), grids[1 - step % 2].data(), 1, row_count - 1, 0.2);
    for (size_t strip = 0; is_overlapping && strip < strip_count; ++strip) {
      write_unused_cell(grids[1 - step % 2].data(), strip, step);
    }
  }
  return grids[step_count % 2];
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const bool is_overlapping = std::string(arguments[1]) == "overlapping";
  const uint64_t step_count = std::stoull(arguments[2]);
  const tidemark::Worker worker(TDM_RESTARTABLE);
  const size_t rank = tdm_get_rank();
  const size_t strip_count = tdm_get_worker_count();
  const size_t row_count = strip_count * kStripRowCount;
  const auto map_grid = [&](const char* name) {
    void* address = nullptr;
    tdm_map_region(name, row_count * kStride * sizeof(double), &address);
    return static_cast<double*>(address);
  };
  const std::vector<double*> grids{map_grid("even"), map_grid("odd")};
  const size_t begin_row = rank * kStripRowCount;
  const size_t end_row = begin_row + kStripRowCount;
  tidemark::Progress progress(worker);
  for (uint64_t step = 0; (step = progress.get_step()) < step_count; progress.finish_step()) {
    if (step == 0) {
      progress.run_phase(kInitialize, [&] {
        for (double* grid : grids) initialize_rows(grid, begin_row, end_row);
      });
      progress.run_barrier_phase(kInitialized);
    }
    double* target = grids[1 - step % 2];
    const auto update_strip = [&](double rate) {
      update_rows(grids[step % 2], target, std::max<size_t>(begin_row, 1),
                  std::min(end_row, row_count - 1), rate);
    };
    progress.run_phase(kUpdate, [&] {
      if (is_overlapping) update_strip(0.1);
      update_strip(0.2);
    });
    if (is_overlapping) {
      progress.run_locked_phase(kOverlap, tidemark::Lock(0),
                                [&] { write_unused_cell(target, (rank + 1) % strip_count, step); });
    }
    if (rank == 0) std::printf("step %zu\n", static_cast<size_t>(step));
    std::fflush(stdout);
  }
  if (rank != 0) return 0;
  const std::vector<double> expected =
      compute_expected_grid(strip_count, step_count, is_overlapping);
  const bool is_correct = std::equal(expected.begin(), expected.end(), grids[step_count % 2]);
  std::puts(is_correct ? "passed" : "failed");
  return is_correct ? 0 : 1;
}
