// Two ranks with the left and the right half of a grid, and the mistakes that they can make.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cfenv>
#include <cmath>
#include <csignal>
#include <fstream>
#include <future>
#include <thread>

#include "scenarios.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace tidemark::test {
namespace {

// A halo has four pages, and a row has pages without a declared cell.
constexpr size_t kRowCount = 2000;
constexpr size_t kColumnCount = 3001;
constexpr size_t kMiddle = 1500;

std::array<tdm_tile_dimension, 2> create_dimensions(size_t halo_width = 1) {
  const bool is_left = tdm_get_rank() == 0;
  return {{{kRowCount, 0, kRowCount},
           {kColumnCount, is_left ? 0 : kMiddle, is_left ? kMiddle : kColumnCount, halo_width}}};
}

const tdm_tiling* declare_tiling(const std::array<tdm_tile_dimension, 2>& dimensions,
                                 unsigned flags = 0, const char* name = "grid") {
  const tdm_tiling* tiling = nullptr;
  tdm_declare_tiling(name, dimensions.size(), dimensions.data(), flags, &tiling);
  return tiling;
}

template <class Number = double>
struct Grid {
  explicit Grid(unsigned flags = 0, size_t halo_width = 1)
      : tiling(declare_tiling(create_dimensions(halo_width), flags)),
        cells(map_tiled_array<Number>("depth", tiling)) {
    tdm_get_stored_range(tiling, 1, &first_column, &end_column);
  }

  volatile Number& get_cell(size_t row, size_t column) const {
    return cells[row * (end_column - first_column) + column - first_column];
  }

  const tdm_tiling* tiling;
  Number* cells;
  ptrdiff_t first_column = 0;
  ptrdiff_t end_column = 0;
  const size_t own_column = tdm_get_rank() == 0 ? kMiddle - 1 : kMiddle;
  const size_t halo_column = 2 * kMiddle - 1 - own_column;
};

void write_rows(const Grid<>& grid, size_t begin, size_t end, double value) {
  for (size_t row = begin; row < end; ++row) grid.get_cell(row, grid.own_column) = value;
}

// Afterwards, no access to the page of `own_cell` faults until the next synchronization call.
template <class Number>
void pass_checked_accesses(volatile Number& own_cell) {
  for (int count = 0; count < kCheckedAccessCount; ++count) own_cell = 0;
}

// main() would finalize again.
void finish_rank(bool is_finalized) {
  if (is_finalized) std::_Exit(0);
}

void expect_halo(const Grid<>& grid, double value) {
  for (size_t row = 0; row < kRowCount; ++row) {
    expect_true(grid.get_cell(row, grid.halo_column) == value,
                std::to_string(value) + " in the halo of row " + std::to_string(row));
  }
}

// Rank 1 opens some rows before rank 0 commits, and the others afterwards. It has not read the edge
// for several barriers, so it fetches new pages beside old ones.
void race_with_commit(const Arguments&) {
  const Grid grid;
  for (int step = 1; step <= 6; ++step) {
    const std::string name = std::to_string(step);
    const size_t first_late_row = step * 300;
    if (tdm_get_rank() == 0) {
      wait_for_file("opened." + name);
      write_rows(grid, 0, kRowCount, step);
      tdm_acquire_lock(0);
      tdm_release_lock(0);
      std::ofstream("committed." + name).close();
    } else {
      write_rows(grid, 0, first_late_row, step);
      std::ofstream("opened." + name).close();
      wait_for_file("committed." + name);
      write_rows(grid, first_late_row, kRowCount, step);
    }
    tdm_wait_barrier();
    expect_halo(grid, step);
    tdm_wait_barrier();
    for (int count = 0; count < 4; ++count) {
      if (tdm_get_rank() == 0) write_rows(grid, 0, kRowCount, -count);
      tdm_wait_barrier();
    }
  }
}

// The ranks take turns under a lock, and then under split barriers.
void alternate_turns(const Arguments&) {
  const Grid grid;
  for (double own_value = 0; own_value < 10;) {
    tdm_acquire_lock(0);
    const double other_value = grid.get_cell(0, grid.halo_column);
    expect_halo(grid, other_value);
    if (other_value == own_value + tdm_get_rank()) {
      write_rows(grid, 0, kRowCount, ++own_value);
      tdm_signal_condition(0);
    } else {
      tdm_wait_condition(0, 0, TDM_NO_TIMEOUT);
    }
    tdm_release_lock(0);
  }
  tdm_wait_barrier();
  for (size_t row = 0; row < 4; ++row) {
    tdm_arrive_at_barrier();
    grid.get_cell(row, grid.own_column) = 20;
    tdm_complete_barrier();
    expect_true(row == 0 || grid.get_cell(row - 1, grid.halo_column) == 20, "the previous write");
    expect_true(grid.get_cell(row, grid.own_column) == 20, "the write inside the barrier");
  }
}

void transfer_rows(const Arguments&) {
  // The fault handler then starts on a small stack, as under Python's faulthandler.
  static std::array<char, 32768> stack;
  const stack_t alternate_stack{.ss_sp = stack.data(), .ss_size = stack.size()};
  struct sigaction action {};
  action.sa_handler = [](int) { std::_Exit(3); };
  action.sa_flags = SA_ONSTACK;
  ::sigaltstack(&alternate_stack, nullptr);
  ::sigaction(SIGSEGV, &action, nullptr);
  const Grid grid;
  const int descriptor = ::open(std::to_string(tdm_get_rank()).c_str(), O_RDWR | O_CREAT, 0600);
  write_rows(grid, 0, 1, 5 + tdm_get_rank());
  tdm_wait_barrier();
  expect_true(::write(descriptor, grid.cells + grid.halo_column, 8) == 8, "a complete write");
  expect_true(::pread(descriptor, grid.cells + 1000 * kColumnCount + grid.own_column, 8, 0) == 8,
              "a complete read");
  tdm_wait_barrier();
  expect_true(grid.get_cell(1000, grid.halo_column) == 5 + tdm_get_rank(), "the file's value");
  stack_t current_stack{};
  ::sigaltstack(nullptr, &current_stack);
  expect_true(current_stack.ss_sp == stack.data(), "the same alternate stack");
}

void keep_barrier_results(const Arguments&) {
  tdm_contribute_value(3, TDM_SUM, 1.5);
  tdm_wait_barrier();
  const Grid grid;
  double sum = 0;
  tdm_get_reduction(3, TDM_SUM, &sum);
  expect_true(sum == 3 && tdm_get_barrier_count() == 1, "the results of the program's barrier");
  expect_true(Grid().cells == grid.cells, "the same array from a second declaration");
}

// Of a tile of 24 MB, one page is used.
void leave_dry_land(const Arguments&) {
  const Grid grid(TDM_COMPACT, 0);
  const size_t size = kRowCount * (grid.end_column - grid.first_column) * sizeof(double);
  write_rows(grid, 0, 1, 1);
  tdm_wait_barrier();
  std::vector<unsigned char> residency(size / 4096 + 1);
  void* const first_page =
      reinterpret_cast<void*>(reinterpret_cast<uintptr_t>(grid.cells) & ~4095UL);
  // A closed chunk has no mapping, which mincore() needs, and a single step closes it.
  pass_checked_accesses(grid.get_cell(1, grid.own_column));
  expect_true(grid.get_cell(0, grid.own_column) == 1, "the written value");
  expect_true(::mincore(first_page, size, residency.data()) == 0, "a result of mincore");
  const size_t page_count = std::count(residency.begin(), residency.end(), 1);
  expect_true(page_count != 0 && page_count <= 512, "only the pages of one chunk");
}

void gather_unowned_cell(const Arguments&) {
  auto dimensions = create_dimensions();
  if (tdm_get_rank() == 1) ++dimensions[1].begin;
  const double* cells = map_tiled_array<double>("depth", declare_tiling(dimensions));
  const std::array<tdm_slice, 2> slices{{{0, 1, 1}, {kMiddle - 1, kMiddle + 2, 1}}};
  std::array<double, 3> values{};
  tdm_gather_cells(cells, slices.data(), values.data(), sizeof values);
  expect_true(values[0] == 0 && std::isnan(values[1]) && values[2] == 0, "NaN in the gap");
}

// Only the chunks of the last rows have uncommitted writes.
void gather_own_writes(const Arguments& arguments) {
  const Grid<> grid(arguments.at(0) == "compact" ? TDM_COMPACT : 0);
  for (size_t row = 0; row < kRowCount; ++row) grid.get_cell(row, grid.own_column) = 1;
  tdm_wait_barrier();
  const size_t first_row = kRowCount / 2;
  const size_t column = tdm_get_rank() == 0 ? kMiddle - 2 : kMiddle + 1;
  for (size_t row = first_row; row < kRowCount; ++row) grid.get_cell(row, column) = 2;
  const size_t first_column = tdm_get_rank() == 0 ? column : kMiddle - 1;
  const std::array<tdm_slice, 2> slices{{{0, kRowCount, 1}, {first_column, first_column + 3, 1}}};
  std::vector<double> values(3 * kRowCount);
  tdm_gather_cells(grid.cells, slices.data(), values.data(), values.size() * sizeof(double));
  for (size_t index = 0; index < values.size(); ++index) {
    const bool is_new_column = first_column + index % 3 == column;
    expect_true(values[index] == (!is_new_column           ? 1
                                  : index / 3 >= first_row ? 2
                                                           : 0),
                "the committed or the rank's own value");
  }
}

// The cell is correct again at the next synchronization.
void gather_undeclared_value(const Arguments&) {
  const Grid<> grid;
  if (tdm_get_rank() != 1) return;
  pass_checked_accesses(grid.get_cell(7, kMiddle));
  grid.get_cell(7, kMiddle) = grid.get_cell(7, kMiddle - 2);
  const std::array<tdm_slice, 2> slices{{{7, 8, 1}, {kMiddle, kMiddle + 1, 1}}};
  double value = 0;
  tdm_gather_cells(grid.cells, slices.data(), &value, sizeof value);
  grid.get_cell(7, kMiddle) = 0;
}

// Each cell has its own offset as its value, until the file "stop" exists.
void number_cells(const Arguments&) {
  const Grid<float> grid(TDM_COMPACT);
  const tdm_tile_dimension columns = create_dimensions()[1];
  for (size_t row = 0; row < kRowCount; ++row) {
    for (size_t column = columns.begin; column < columns.end; ++column)
      grid.get_cell(row, column) = static_cast<float>(row * kColumnCount + column);
  }
  for (double should_stop = 0; should_stop <= 0; ::usleep(2000)) {
    tdm_contribute_value(0, TDM_MAXIMUM, ::access("stop", F_OK) == 0 ? 1 : 0);
    tdm_wait_barrier();
    if (tdm_get_barrier_count() == 1) std::puts("numbered");
    tdm_get_reduction(0, TDM_MAXIMUM, &should_stop);
  }
}

// The thread causes a checkpoint without shared pages. The later steps only read the tile.
void read_constant_cell(const Arguments&) {
  const Grid grid;
  write_rows(grid, 0, 1, 7);
  for (double should_stop = 0; should_stop <= 0; ::usleep(2000)) {
    if (tdm_get_barrier_count() == 5) std::thread([] { ::usleep(1000); }).join();
    expect_true(grid.get_cell(0, grid.own_column) == 7, "the constant value");
    tdm_contribute_value(0, TDM_MAXIMUM, ::access("stop", F_OK) == 0 ? 1 : 0);
    tdm_wait_barrier();
    if (tdm_get_rank() == 0 && tdm_get_barrier_count() == 20) std::puts("step 20");
    tdm_get_reduction(0, TDM_MAXIMUM, &should_stop);
  }
}

// Rank 1 applies arguments[0] to the cell in row 7 and column arguments[1].
template <class Number>
void access_cell(const Arguments& arguments) {
  const Grid<Number> grid(std::stoul(arguments.at(2)));
  if (tdm_get_rank() == 0) return;
  volatile Number& cell = grid.get_cell(7, std::stoul(arguments[1]));
  volatile Number& own_cell = grid.get_cell(7, kMiddle);
  pass_checked_accesses(own_cell);
  if (arguments[0] == "write") cell = 1;
  if (arguments[0] == "copy") own_cell = cell;
  if (arguments[0] == "add") own_cell = 2 * cell + 1;
  if (arguments[0] == "compare") own_cell = cell > 0 ? 1 : 2;
}

// Rank 1 compares an undeclared cell where no flag of the synchronizing thread shows it.
void compare_unnoticed(const Arguments& arguments) {
  std::promise<volatile double*> cell_promise;
  const auto compare_cell = [&](volatile double* cell) {
    if (tdm_get_rank() != 1) return;
    const volatile long double offset = 1;
    std::puts((arguments[1] == "long_double" ? *cell + offset > 0 : *cell > 0) ? "wet" : "dry");
  };
  std::future<volatile double*> cell_future = cell_promise.get_future();
  std::promise<void> start_promise;
  const std::future<void> start_future = start_promise.get_future();
  std::thread early_thread([&] {
    start_promise.set_value();
    if (volatile double* cell = cell_future.get()) compare_cell(cell);
  });
  start_future.wait();
  const Grid grid;
  volatile double* const cell = &grid.get_cell(7, kMiddle - 2);
  // The other thread then causes no fault.
  pass_checked_accesses(grid.get_cell(7, kMiddle));
  cell_promise.set_value(arguments[0] == "early_thread" ? cell : nullptr);
  early_thread.join();
  if (arguments[0] == "late_thread") std::thread(compare_cell, cell).join();
  if (arguments[0] != "finalized") return;
  tdm_finalize_worker();
  for (int count = 0; count < kCheckedAccessCount; ++count)
    std::ignore = double{grid.get_cell(7, kMiddle)};
  compare_cell(cell);
  std::_Exit(0);
}

// Rank 1 reads an undeclared cell of a compact array as an integer, which no poison reveals. The
// flags are arguments[1].
void read_integer(const Arguments& arguments) {
  const std::string& variant = arguments[0];
  const Grid grid(TDM_COMPACT | std::stoul(arguments[1]));
  const bool is_early = variant == "early" || variant == "finalized";
  if (variant == "finalized") {
    pass_checked_accesses(grid.get_cell(7, grid.own_column));
    tdm_finalize_worker();
  }
  if (tdm_get_rank() == 0 && variant != "last") return finish_rank(variant == "finalized");
  if (tdm_get_rank() == 1 && variant == "last") return;
  const size_t row = variant == "last" ? kRowCount - 1 : variant == "first" ? 0 : 7;
  if (is_early) std::ignore = double{grid.get_cell(row, grid.own_column)};
  if (!is_early) pass_checked_accesses(grid.get_cell(row, grid.own_column));
  auto* const cell =
      const_cast<double*>(&grid.get_cell(row, 2 * grid.halo_column - grid.own_column));
  if (variant == "write") {
    std::ignore = ::write(::open("output", O_WRONLY | O_CREAT, 0600), cell - 2, 40);
  } else if (variant == "fwrite") {
    std::fwrite(cell, sizeof(double), 3, stdout);
  } else {
    std::printf("%lx\n", *reinterpret_cast<volatile uint64_t*>(cell));
  }
  finish_rank(variant == "finalized");
}

#ifdef __x86_64__
// The division traps at the next x87 instruction, which is `adjacent` to it or `distant`.
void divide_after_free(const Arguments& arguments) {
  const Grid grid;
  tdm_free_region("depth");
  if (tdm_get_rank() == 0) return;
  double quotient = 0;
  if (arguments[0] == "adjacent") {  // NOLINT(bugprone-branch-clone)
    asm volatile("fldz\n fdiv %%st(0), %%st\n fstpl %0" : "=m"(quotient)::"st");
  } else {
    asm volatile("fldz\n fdiv %%st(0), %%st\n nop\n fstpl %0" : "=m"(quotient)::"st");
  }
  expect_true(std::isnan(quotient), "a NaN");
}

// Rank 0 loads its halo cell and the undeclared one after it with one instruction.
void load_vector(const Arguments& arguments) {
  const Grid grid(std::stoul(arguments[0]));
  if (tdm_get_rank() == 0)
    asm volatile("movupd %0, %%xmm0" ::"m"(grid.get_cell(7, kMiddle)) : "xmm0");
}

// Rank 1 loads the aligned vector that has the column arguments[0] in a row, as OpenBLAS does.
void load_aligned_vector(const Arguments& arguments) {
  const Grid grid;
  if (tdm_get_rank() == 0) return;
  // The rows have an odd length, so one of them has the column at the end of a vector.
  for (const size_t row : {7, 8}) {
    const auto address = reinterpret_cast<uintptr_t>(&grid.get_cell(row, std::stoul(arguments[0])));
    asm volatile("movapd (%0), %%xmm0" ::"r"(address / 16 * 16) : "xmm0", "memory");
  }
}

// Rank 1 loads its halo cell with a mask that excludes the undeclared cell before it.
[[gnu::target("avx")]] void load_with_mask(const Arguments&) {
  const Grid grid(TDM_CHECK_ALL_ACCESSES);
  if (tdm_get_rank() == 0 || !__builtin_cpu_supports("avx")) return;
  const auto* cells = const_cast<double*>(&grid.get_cell(7, kMiddle - 2));
  expect_true(_mm_maskload_pd(cells, _mm_set_epi64x(-1, 0))[1] == 0, "the halo cell");
}

// The thread blocks SIGFPE and SIGURG from its start, and resets its floating-point environment.
void compare_on_masked_thread(const Arguments&) {
  std::promise<const Grid<>*> grid_promise;
  std::promise<void> start_promise;
  std::thread thread([&] {
    sigset_t signals;
    ::sigemptyset(&signals);
    for (const int signal : {SIGFPE, SIGURG}) ::sigaddset(&signals, signal);
    ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    start_promise.set_value();
    const Grid<>& grid = *grid_promise.get_future().get();
    std::fesetenv(FE_DFL_ENV);
    if (tdm_get_rank() == 0) return;
    pass_checked_accesses(grid.get_cell(7, kMiddle));
    std::puts(grid.get_cell(7, kMiddle - 2) > 0 ? "wet" : "dry");
  });
  start_promise.get_future().wait();
  const Grid grid;
  grid_promise.set_value(&grid);
  thread.join();
}
#endif

void access_while_synchronizing(const Arguments&) {
  const Grid grid;
  // The barrier never completes.
  if (tdm_get_rank() == 0) ::pause();
  std::thread([&] {
    for (;; ::usleep(100)) std::ignore = double{grid.get_cell(7, kMiddle)};
  }).detach();
  tdm_wait_barrier();
}

void make_mistake(const Arguments& arguments) {
  const std::string mistake = tdm_get_rank() == 1 ? arguments[0] : "";
  auto dimensions = create_dimensions();
  const std::array<size_t, 3> indices{4, 5, 4};
  void* address = nullptr;
  tdm_position* position = nullptr;
  if (mistake == "overlap") --dimensions[1].begin;
  if (mistake == "extent") ++dimensions[0].extent;
  if (mistake == "range") ++dimensions[1].end;
  if (mistake == "repeated_index") dimensions[0] = {kRowCount, 0, 0, 0, 0, indices.data(), 2, 1};
  if (mistake == "periodic") dimensions[0].is_periodic = 1;
  if (mistake == "contribution") tdm_contribute_value(0, TDM_SUM, 1);
  if (mistake == "position") tdm_map_position("position", &position);
  if (mistake == "barrier") tdm_wait_barrier(), ::pause();
  const tdm_tiling* tiling = declare_tiling(dimensions, TDM_COMPACT);
  if (mistake == "redeclaration") declare_tiling(create_dimensions(2));
  if (mistake == "integer") tdm_map_tiled_array("mask", tiling, TDM_SIGNED_INTEGER, 4, &address);
  const tdm_tiling* other_tiling = declare_tiling(dimensions, 0, "other");
  const double* cells = tdm_get_rank() == 0 ? map_tiled_array<double>("depth", tiling) : nullptr;
  tdm_wait_barrier();
  if (mistake == "element") map_tiled_array<float>("depth", tiling);
  if (mistake == "tiling") map_tiled_array<double>("depth", other_tiling);
  if (mistake == "region") tdm_map_region("depth", kRowCount * kColumnCount * 8, &address);
  cells = map_tiled_array<double>("depth", tiling);
  if (mistake == "buffer") tdm_gather_cells(cells, nullptr, &address, sizeof address);
  if (mistake == "array") tdm_gather_cells(cells + 1, nullptr, &address, sizeof address);
}

}  // namespace

Scenarios list_column_scenarios() {
  return {{"race", race_with_commit},
          {"turns", alternate_turns},
          {"transfer", transfer_rows},
          {"barrier_results", keep_barrier_results},
          {"dry_land", leave_dry_land},
          {"own_writes", gather_own_writes},
          {"gather_undeclared", gather_undeclared_value},
          {"unowned", gather_unowned_cell},
          {"numbers", number_cells},
          {"constant", read_constant_cell},
          {"access_double", access_cell<double>},
          {"access_float", access_cell<float>},
          {"unnoticed", compare_unnoticed},
          {"integer", read_integer},
#ifdef __x86_64__
          {"vector", load_vector},
          {"freed_quotient", divide_after_free},
          {"aligned_vector", load_aligned_vector},
          {"masked_vector", load_with_mask},
          {"masked_thread", compare_on_masked_thread},
#endif
          {"concurrent_access", access_while_synchronizing},
          {"mistake", make_mistake}};
}

}  // namespace tidemark::test
