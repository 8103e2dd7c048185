// Cuts of a range of indices, or of a grid, into parts of nearly equal weight.
#pragma once

#include <cstdint>
#include <span>

namespace tidemark {

// The indices, or the parts, from `begin` up to but excluding `end`.
struct PartitionRange {
  int64_t begin = 0;
  int64_t end = 0;
};

// The indices of `parts`, out of `part_count`. `totals[i]` is the weight of the indices before i,
// up to and including their count. If all weights are 0, the indices count as equal.
PartitionRange find_part_indices(std::span<const int64_t> totals, PartitionRange parts,
                                 int64_t part_count);

// A grid is cut into bands of rows, and each band into columns. This many bands give square tiles.
int64_t count_tile_bands(int64_t part_count);

// The parts of the band that has `part`.
PartitionRange find_band_parts(int64_t part, int64_t part_count, int64_t band_count);

}  // namespace tidemark
