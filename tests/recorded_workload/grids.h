// The grids. Step S writes grids[S % 2] and reads the other.
#pragma once

#include "synchronization.h"

struct Rectangle {
  long first_row, end_row, first_byte, end_byte;
};
long row_count, row_size;
Rectangle get_rectangle(int owner, u64 step) {
  const u64 period = step / get_option("layout_period");
  const int layout = get_option("layout") >= 0 ? get_option("layout") : compute_hash(6, period) % 3;
  const int part =
      (owner + (compute_hash(7, period) % 3 == 0 ? compute_hash(8, period) % rank_count : 0)) %
      rank_count;
  int column_count = layout == 0 ? 1 : rank_count;
  if (layout == 1)
    for (column_count = 2; rank_count % column_count != 0 && column_count < rank_count;)
      ++column_count;
  if (rank_count == 1) column_count = 1;
  const int band_count = rank_count / column_count, band = part / column_count,
            column = part % column_count;
  const auto get_edge = [&](int index) {
    return row_size * index / column_count + (index % column_count ? index % 7 : 0);
  };
  return {row_count * band / band_count, row_count * (band + 1) / band_count, get_edge(column),
          get_edge(column + 1)};
}
bool is_row_written(long row, u64 step) {
  static const long sparseness = get_option("sparse");
  return sparseness == 0 || compute_hash(9, row, step) % (sparseness + 1) == 0;
}
u64 compute_grid_word(u64 index, long step) {
  if (step < 0) return 0;
  if (seed % 4 == 0) return compute_word(seed / 4, step + 1, index);
  const u64 row = index / (row_size / 8);
  const double x = index % (row_size / 8), y = row;
  const double value = 50 + 1e-3 * x * y + step * (0.01 + 1e-5 * x) + 1e-4 * (x - 40) * (x - 40);
  u64 word;
  memcpy(&word, &value, 8);
  return word;
}
void access_rows(Rectangle area, long step, bool is_write, int thread_index, int thread_count) {
  u8* grid = grids[step % 2];
  for (long row = area.first_row + thread_index; row < area.end_row; row += thread_count) {
    long last = step;
    while (last >= 0 && !is_row_written(row, last)) last -= 2;
    if (is_write && last != step) continue;
    u8* address = grid + row * row_size + area.first_byte;
    const long offset =
        access_bytes(address, area.end_byte - area.first_byte, is_write,
                     [&](u64 index) { return compute_grid_word(index - (u64)grid / 8, last); });
    if (offset < 0) continue;
    long actual_step = -2;
    for (long candidate = -1; candidate < step + 3;
         candidate = std::max(candidate + 1, step - 60)) {
      if (access_bytes(
              address + offset, std::min<long>(8, area.end_byte - area.first_byte - offset), false,
              [&](u64 index) { return compute_grid_word(index - (u64)grid / 8, candidate); }) < 0)
        actual_step = candidate;
    }
    if (!has_mismatch.exchange(true)) {
      record_note(0, "mismatch grid address=%p row=%ld byte=%ld expected_step=%ld actual_step=%ld",
                  address + offset, row, area.first_byte + offset, last, actual_step);
    }
  }
}
void update_grid(u64 step, int thread_index, int thread_count) {
  const Rectangle own = get_rectangle(rank, step);
  if (step > 0 && !state.has_lost_worker) {
    const Rectangle halo{std::max(0l, own.first_row - 1), std::min(row_count, own.end_row + 1),
                         std::max(0l, own.first_byte - 11), std::min(row_size, own.end_byte + 11)};
    access_rows(halo, step - 1, false, thread_index, thread_count);
    if (!get_option("halo") && compute_hash(10, rank, step) % 5 == 0) {
      access_rows(get_rectangle(compute_hash(11, rank, step) % rank_count, step), step - 1, false,
                  thread_index, thread_count);
    }
  }
  access_rows(own, step, true, thread_index, thread_count);
}
std::vector<std::thread> threads;
void join_threads() {
  for (std::thread& thread : threads) thread.join();
  threads.clear();
}
void start_grid_update() {
  const int thread_count = get_option("threads");
  if (row_count == 0) return;
  if (thread_count == 1 && !get_option("async")) return update_grid(state.step, 0, 1);
  for (int index = 0; index < thread_count; ++index)
    threads.emplace_back(update_grid, state.step, index, thread_count);
  if (!get_option("async")) join_threads();
}
