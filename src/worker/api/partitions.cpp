// The entry points of the C API for weighted partitions. They need no job.
#include <fmt/format.h>

#include <numeric>

#include "common/weighted_partition.h"
#include "tidemark/tidemark.h"
#include "worker/api/process_state.h"

namespace tidemark {
namespace {

void check_part(int part, int part_count) {
  if (part >= 0 && part < part_count) return;
  throw std::invalid_argument(
      fmt::format("part {} is not from 0 to below part_count, {}", part, part_count));
}

tdm_range to_public_range(PartitionRange range) {
  return {static_cast<size_t>(range.begin), static_cast<size_t>(range.end)};
}

std::vector<int64_t> accumulate_weights(std::span<const int64_t> weights) {
  std::vector<int64_t> totals(weights.size() + 1);
  for (size_t index = 0; index < weights.size(); ++index) {
    if (weights[index] < 0) {
      throw std::invalid_argument(
          fmt::format("the weight at offset {} is negative: {}", index, weights[index]));
    }
    if (__builtin_add_overflow(totals[index], weights[index], &totals[index + 1]))
      throw std::invalid_argument("the sum of weights exceeds the range of a 64-bit integer");
  }
  return totals;
}

int64_t count_bands(int layout, int part_count) {
  if (layout == TDM_ROWS) return part_count;
  if (layout == TDM_COLUMNS) return 1;
  if (layout == TDM_TILES) return count_tile_bands(part_count);
  throw std::invalid_argument(
      fmt::format("layout {} is not TDM_ROWS, TDM_COLUMNS or TDM_TILES", layout));
}

}  // namespace
}  // namespace tidemark

using namespace tidemark;

tdm_status tdm_partition_indices(const int64_t* weights, size_t count, int part, int part_count,
                                 tdm_range* indices) {
  return call_checked(__func__, [&] {
    if (weights == nullptr && count != 0) throw std::invalid_argument("weights is NULL");
    if (indices == nullptr) throw std::invalid_argument("indices is NULL");
    check_part(part, part_count);
    *indices = to_public_range(
        find_part_indices(accumulate_weights({weights, count}), {part, part + 1}, part_count));
    return TDM_OK;
  });
}

tdm_status tdm_partition_grid(const uint8_t* weights, size_t row_count, size_t column_count,
                              tdm_layout layout, int part, int part_count, tdm_range* rows,
                              tdm_range* columns) {
  return call_checked(__func__, [&] {
    if (weights == nullptr && row_count != 0 && column_count != 0)
      throw std::invalid_argument("weights is NULL");
    if (rows == nullptr || columns == nullptr)
      throw std::invalid_argument("rows or columns is NULL");
    check_part(part, part_count);
    const PartitionRange parts = find_band_parts(part, part_count, count_bands(layout, part_count));
    const auto get_row = [&](size_t row) { return weights + row * column_count; };

    std::vector<int64_t> row_weights(row_count);
    for (size_t row = 0; row < row_count; ++row)
      row_weights[row] = std::accumulate(get_row(row), get_row(row + 1), int64_t{0});
    const tdm_range band =
        to_public_range(find_part_indices(accumulate_weights(row_weights), parts, part_count));

    std::vector<int64_t> column_weights(column_count);
    for (size_t row = band.begin; row < band.end; ++row) {
      for (size_t column = 0; column < column_count; ++column)
        column_weights[column] += get_row(row)[column];
    }
    const int64_t index = part - parts.begin;
    *rows = band;
    *columns = to_public_range(find_part_indices(accumulate_weights(column_weights),
                                                 {index, index + 1}, parts.end - parts.begin));
    return TDM_OK;
  });
}
