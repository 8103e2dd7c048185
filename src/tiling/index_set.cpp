#include "tiling/index_set.h"

#include <algorithm>

namespace tidemark {
namespace {

// Returns the first range that ends after `index`.
IndexSet::const_iterator find_range(const IndexSet& set, size_t index) {
  return std::ranges::upper_bound(set, index, {}, &IndexRange::end);
}

IndexSet intersect_indices(const IndexSet& first, const IndexSet& second) {
  if (first.size() > second.size()) return intersect_indices(second, first);
  IndexSet result;
  for (const IndexRange& range : first) {
    for (auto other = find_range(second, range.begin);
         other != second.end() && other->begin < range.end; ++other) {
      result.push_back({std::max(range.begin, other->begin), std::min(range.end, other->end)});
    }
  }
  return result;
}

}  // namespace

IndexSet unite_ranges(std::vector<IndexRange> ranges) {
  std::sort(ranges.begin(), ranges.end());
  IndexSet result;
  for (const IndexRange& range : ranges) {
    if (range.size() == 0) continue;
    if (result.empty() || result.back().end < range.begin) result.push_back(range);
    result.back().end = std::max(result.back().end, range.end);
  }
  return result;
}

size_t count_indices(const IndexSet& set) {
  size_t count = 0;
  for (const IndexRange& range : set) count += range.size();
  return count;
}

bool contains_index(const IndexSet& set, size_t index) {
  const auto range = find_range(set, index);
  return range != set.end() && range->begin <= index;
}

CellSet intersect_cells(const CellSet& first, const CellSet& second) {
  CellSet result(first.size());
  for (size_t dimension = 0; dimension < first.size(); ++dimension) {
    result[dimension] = intersect_indices(first[dimension], second[dimension]);
    if (result[dimension].empty()) break;
  }
  return result;
}

size_t count_cells(const CellSet& cells) {
  size_t count = 1;
  for (const IndexSet& set : cells) count *= count_indices(set);
  return count;
}

}  // namespace tidemark
