#include "tiling/placement.h"

#include <algorithm>
#include <span>

#include "common/check.h"

namespace tidemark {
namespace {

// Extends `run` by `next` if that directly follows it in both buffers.
bool extend_run(CellRun& run, const CellRun& next) {
  if (run.source_offset + run.count != next.source_offset ||
      run.target_offset + run.count != next.target_offset) {
    return false;
  }
  run.count += next.count;
  return true;
}

struct DimensionRuns {
  std::vector<CellRun> runs;
  size_t source_extent = 0;
  size_t target_extent = 0;

  bool is_complete() const {
    return runs.size() == 1 && runs[0].count == source_extent && runs[0].count == target_extent;
  }
};

// Merges the last dimension into its predecessor while one run covers it in both buffers.
void merge_complete_dimensions(std::vector<DimensionRuns>& dimensions) {
  while (dimensions.size() > 1 && dimensions.back().is_complete()) {
    const size_t factor = dimensions.back().source_extent;
    dimensions.pop_back();
    DimensionRuns& last = dimensions.back();
    last.source_extent *= factor;
    last.target_extent *= factor;
    for (CellRun& run : last.runs)
      run = {run.source_offset * factor, run.target_offset * factor, run.count * factor};
  }
}

// `source_row` and `target_row` number the combination of the indices of the earlier dimensions.
template <class Visitor>
void visit_rows(std::span<const DimensionRuns> dimensions, size_t source_row, size_t target_row,
                Visitor& visit) {
  const DimensionRuns& first = dimensions.front();
  for (const CellRun& run : first.runs) {
    const size_t source = source_row * first.source_extent + run.source_offset;
    const size_t target = target_row * first.target_extent + run.target_offset;
    if (dimensions.size() == 1) {
      visit(CellRun{source, target, run.count});
      continue;
    }
    for (size_t index = 0; index < run.count; ++index)
      visit_rows(dimensions.subspan(1), source + index, target + index, visit);
  }
}

}  // namespace

Placement::Placement(const std::vector<std::vector<IndexRange>>& dimensions) {
  for (const std::vector<IndexRange>& ranges : dimensions) {
    Dimension& dimension = dimensions_.emplace_back();
    for (const IndexRange& range : ranges) {
      dimension.segments.push_back({range.begin, range.end, dimension.extent});
      dimension.extent += range.size();
    }
    std::ranges::sort(dimension.segments, {}, &Segment::begin);
    cell_count_ *= dimension.extent;
  }
}

std::optional<std::vector<size_t>> Placement::find_cell(size_t offset) const {
  if (offset >= cell_count_) return std::nullopt;
  std::vector<size_t> indices(dimensions_.size());
  for (size_t number = dimensions_.size(); number-- != 0;) {
    const size_t position = offset % dimensions_[number].extent;
    offset /= dimensions_[number].extent;
    for (const Segment& segment : dimensions_[number].segments) {
      if (position - segment.position < segment.end - segment.begin)
        indices[number] = segment.begin + position - segment.position;
    }
  }
  return indices;
}

std::vector<CellRun> Placement::list_index_runs(const IndexSet& indices, const Dimension& source,
                                                const Dimension& target) {
  const auto find_segment = [](const Dimension& dimension, size_t index) {
    const auto segment = std::ranges::upper_bound(dimension.segments, index, {}, &Segment::end);
    TIDEMARK_CHECK(segment != dimension.segments.end() && segment->begin <= index);
    return *segment;
  };
  std::vector<CellRun> runs;
  for (const IndexRange& range : indices) {
    for (size_t index = range.begin; index < range.end;) {
      const Segment first = find_segment(source, index);
      const Segment second = find_segment(target, index);
      const CellRun run{first.position + index - first.begin,
                        second.position + index - second.begin,
                        std::min({range.end, first.end, second.end}) - index};
      if (runs.empty() || !extend_run(runs.back(), run)) runs.push_back(run);
      index += run.count;
    }
  }
  return runs;
}

void for_each_cell_run(const CellSet& cells, const Placement& source, const Placement& target,
                       const std::function<void(const CellRun&)>& visit) {
  if (count_cells(cells) == 0) return;
  std::vector<DimensionRuns> dimensions;
  for (size_t number = 0; number < cells.size(); ++number) {
    const Placement::Dimension& first = source.dimensions_[number];
    const Placement::Dimension& second = target.dimensions_[number];
    dimensions.push_back(
        {Placement::list_index_runs(cells[number], first, second), first.extent, second.extent});
  }
  merge_complete_dimensions(dimensions);
  CellRun pending_run;
  auto add_run = [&](const CellRun& run) {
    if (extend_run(pending_run, run)) return;
    if (pending_run.count != 0) visit(pending_run);
    pending_run = run;
  };
  visit_rows(dimensions, 0, 0, add_run);
  visit(pending_run);
}

}  // namespace tidemark
