#include "common/weighted_partition.h"

#include <algorithm>
#include <cmath>

namespace tidemark {

PartitionRange find_part_indices(std::span<const int64_t> totals, PartitionRange parts,
                                 int64_t part_count) {
  const int64_t index_count = std::ssize(totals) - 1;
  const auto find_cut = [&](int64_t part) -> int64_t {
    const auto scale = [&](int64_t whole) {
      return static_cast<int64_t>(__int128_t{whole} * part / part_count);
    };
    if (part == part_count || totals.back() == 0) return scale(index_count);
    return std::lower_bound(totals.begin(), totals.end(), scale(totals.back())) - totals.begin();
  };
  return {find_cut(parts.begin), find_cut(parts.end)};
}

int64_t count_tile_bands(int64_t part_count) { return std::lround(std::sqrt(part_count)); }

PartitionRange find_band_parts(int64_t part, int64_t part_count, int64_t band_count) {
  const int64_t band = ((part + 1) * band_count - 1) / part_count;
  return {band * part_count / band_count, (band + 1) * part_count / band_count};
}

}  // namespace tidemark
