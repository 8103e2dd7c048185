#include "flood/kernel/row_bands.h"

#include <algorithm>
#include <utility>

namespace tidemark::flood {

std::vector<Range> split_into_bands(std::span<const ActiveRun> runs, Range rows, int band_count) {
  runs = {std::ranges::lower_bound(runs, rows.begin, {}, &ActiveRun::row),
          std::ranges::lower_bound(runs, rows.begin + rows.size(), {}, &ActiveRun::row)};
  int64_t total_cell_count = 0;
  for (const ActiveRun& run : runs) total_cell_count += run.columns.size();
  std::vector<Range> bands;
  int64_t begin = rows.begin;
  int64_t cell_count = 0;
  for (const ActiveRun& run : runs) {
    if (cell_count * band_count >= total_cell_count * (std::ssize(bands) + 1)) {
      bands.push_back({std::exchange(begin, run.row), run.row});
    }
    cell_count += run.columns.size();
  }
  bands.push_back({begin, rows.end});
  bands.resize(band_count, {rows.end, rows.end});
  return bands;
}

}  // namespace tidemark::flood
