// Sets of indices as lists of ranges, and their products, which are sets of an array's cells.
#pragma once

#include <compare>
#include <cstddef>
#include <vector>

namespace tidemark {

// The indices [begin, end).
struct IndexRange {
  size_t begin = 0;
  size_t end = 0;

  size_t size() const { return end - begin; }
  auto operator<=>(const IndexRange&) const = default;
};

// Ascending ranges that are neither empty nor adjacent.
using IndexSet = std::vector<IndexRange>;

// The product of one set per dimension. The last dimension varies fastest.
using CellSet = std::vector<IndexSet>;

// Returns the union of `ranges`, which may be empty or overlap.
IndexSet unite_ranges(std::vector<IndexRange> ranges);
size_t count_indices(const IndexSet& set);
bool contains_index(const IndexSet& set, size_t index);

// Both have the same number of dimensions.
CellSet intersect_cells(const CellSet& first, const CellSet& second);
size_t count_cells(const CellSet& cells);

}  // namespace tidemark
