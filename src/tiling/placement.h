// Where a dense buffer has the cells of an array, and the runs that two buffers have in common.
#pragma once

#include <functional>
#include <optional>

#include "tiling/index_set.h"

namespace tidemark {

// Cells that are consecutive in two buffers. The members count cells.
struct CellRun {
  size_t source_offset = 0;
  size_t target_offset = 0;
  size_t count = 0;
};

class Placement {
 public:
  // Each dimension of the buffer has the indices of its ranges, in their order. The ranges are
  // disjoint and not empty, but need not ascend.
  explicit Placement(const std::vector<std::vector<IndexRange>>& dimensions);

  size_t get_cell_count() const { return cell_count_; }
  // Returns the array's indices of the buffer's cell `offset`, or nothing beyond the buffer.
  std::optional<std::vector<size_t>> find_cell(size_t offset) const;

  // Calls `visit` for maximal runs that cover `cells`, which both buffers contain.
  friend void for_each_cell_run(const CellSet& cells, const Placement& source,
                                const Placement& target,
                                const std::function<void(const CellRun&)>& visit);

 private:
  struct Segment {
    size_t begin = 0;
    size_t end = 0;
    // The buffer's index of `begin`.
    size_t position = 0;
  };
  struct Dimension {
    // Sorted by `begin`.
    std::vector<Segment> segments;
    size_t extent = 0;
  };

  // The runs within one dimension, in indices of the two buffers.
  static std::vector<CellRun> list_index_runs(const IndexSet& indices, const Dimension& source,
                                              const Dimension& target);

  std::vector<Dimension> dimensions_;
  size_t cell_count_ = 1;
};

}  // namespace tidemark
