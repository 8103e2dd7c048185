// Arrays of one dimension.
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "scenarios.h"

namespace tidemark::test {
namespace {

const tdm_tiling* declare_strip(const tdm_tile_dimension& dimension) {
  const tdm_tiling* tiling = nullptr;
  tdm_declare_tiling("strips", 1, &dimension, 0, &tiling);
  return tiling;
}

// It never ends. With "all", cell 0 has an owner. With "barrier", rank 1 omits the mapping.
void map_strips(const Arguments& arguments) {
  constexpr size_t kCellCount = 6000;
  const size_t rank = tdm_get_rank();
  const size_t size = kCellCount / tdm_get_worker_count();
  const size_t begin = rank == 0 && arguments[0] != "all" ? 1 : rank * size;
  const tdm_tiling* tiling = declare_strip({kCellCount, begin, (rank + 1) * size});
  if (rank != 1 || arguments[0] != "barrier") map_tiled_array<double>("depth", tiling);
  tdm_wait_barrier();
  for (std::puts("mapped");; ::usleep(2000)) tdm_wait_barrier();
}

size_t measure_windows() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    struct stat status {};
    std::error_code ignored;
    if (read_symlink(entry.path(), ignored).string().starts_with("/memfd:tidemark-tiles") &&
        ::stat(entry.path().c_str(), &status) == 0) {
      return status.st_blocks * S_BLKSIZE;
    }
  }
  return SIZE_MAX;
}

// Rank 0 owns 128 MiB. Eviction starts at 48 MiB, and is attempted after each 32 MiB.
void evict_chunks(const Arguments&) {
  constexpr size_t kCellCount = size_t{16} << 20;
  constexpr size_t kBandCellCount = kCellCount / 16;
  constexpr size_t kStride = 256;
  const size_t end = tdm_get_rank() == 0 ? kCellCount : 0;
  auto* const cells = map_tiled_array<double>("depth", declare_strip({kCellCount, 0, end}));
  const auto check_size = [&] {
    expect_true(end == 0 || measure_windows() <= 96 << 20, "at most 96 MiB of windows");
  };
  for (size_t begin = 0; begin < kCellCount; begin += kBandCellCount) {
    for (size_t index = begin; index < std::min(end, begin + kBandCellCount); index += kStride)
      cells[index] = static_cast<double>(index);
    tdm_wait_barrier();
    check_size();
  }
  for (size_t index = 0; index < end; index += kStride)
    expect_true(cells[index] == static_cast<double>(index) && cells[index + 1] == 0, "the values");
  check_size();
}

// The tile starts after a halo cell, so each page of the region overlaps two pages of the window.
void rewrite_one_cell(const Arguments&) {
  constexpr size_t kTileCellCount = size_t{1} << 17;
  const size_t begin = tdm_get_rank() * kTileCellCount;
  auto* const cells = map_tiled_array<double>(
      "depth", declare_strip({2 * kTileCellCount, begin, begin + kTileCellCount, 1}));
  size_t early_size = 0;
  for (int step = 1; step <= 40; ++step) {
    cells[begin + kTileCellCount / 2] = step;
    tdm_wait_barrier();
    if (step == 4) early_size = measure_windows();
  }
  expect_true(early_size != SIZE_MAX && measure_windows() == early_size, "windows of equal size");
}

// The race follows the single steps of a job without --check-races. No cell is undeclared.
void omit_barrier(const Arguments&) {
  const size_t rank = tdm_get_rank();
  volatile double* const cells =
      map_tiled_array<double>("depth", declare_strip({1024, rank * 512, (rank + 1) * 512, 512}));
  for (int step = 0; step < 12; ++step) {
    for (int count = 0; count < 5000; ++count) cells[rank * 512] = step;
    tdm_wait_barrier();
  }
  if (rank == 0) cells[511] = 0.1;
  if (rank == 1) cells[512] = cells[513] + cells[514];
  if (rank == 1) cells[513] = cells[511];
}

}  // namespace

Scenarios list_strip_scenarios() {
  return {{"strips", map_strips},
          {"eviction", evict_chunks},
          {"one_cell", rewrite_one_cell},
          {"missing_barrier", omit_barrier}};
}

}  // namespace tidemark::test
