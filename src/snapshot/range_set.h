#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <vector>

namespace tidemark {

struct FileRange {
  int64_t begin = 0;
  int64_t end = 0;
};

// A set of file offsets.
class RangeSet {
 public:
  void add_range(FileRange range) {
    if (range.begin >= range.end) return;
    for (auto next = find_next(range.begin - 1); next != ends_.end() && next->first <= range.end;
         next = ends_.erase(next)) {
      range = {std::min(range.begin, next->first), std::max(range.end, next->second)};
    }
    ends_[range.begin] = range.end;
  }
  void add_ranges(const RangeSet& other) {
    for (const auto& [begin, end] : other.ends_) add_range({begin, end});
  }
  void remove_range(FileRange range) {
    if (range.begin >= range.end) return;
    for (auto next = find_next(range.begin); next != ends_.end() && next->first < range.end;) {
      const auto [begin, end] = *next;
      next = ends_.erase(next);
      if (begin < range.begin) ends_[begin] = range.begin;
      if (range.end < end) ends_[range.end] = end;
    }
  }

  bool is_empty() const { return ends_.empty(); }
  bool overlaps_range(FileRange range) const {
    const auto next = find_next(range.begin);
    return range.begin < range.end && next != ends_.end() && next->first < range.end;
  }
  // The parts of `range` outside the set, in ascending order.
  std::vector<FileRange> list_gaps(FileRange range) const {
    std::vector<FileRange> gaps;
    for (auto next = find_next(range.begin); next != ends_.end() && next->first < range.end;
         ++next) {
      if (range.begin < next->first) gaps.push_back({range.begin, next->first});
      range.begin = next->second;
    }
    if (range.begin < range.end) gaps.push_back(range);
    return gaps;
  }

 private:
  using Ends = std::map<int64_t, int64_t>;

  // The first range that ends after `offset`.
  Ends::const_iterator find_next(int64_t offset) const {
    const auto next = ends_.upper_bound(offset);
    return next != ends_.begin() && std::prev(next)->second > offset ? std::prev(next) : next;
  }

  // By their beginnings. The ranges are neither empty nor adjacent.
  Ends ends_;
};

}  // namespace tidemark
