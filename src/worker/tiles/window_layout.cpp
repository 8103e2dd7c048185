#include "worker/tiles/window_layout.h"

#include <algorithm>

namespace tidemark {
namespace {

// Returns the first offset after `offset` at which an extent ends under some shift.
size_t find_segment_end(size_t offset) {
  const size_t page = offset / kPageSize;
  return kPageSize *
         std::max(page + 1, get_aligned_range(page, kPagesPerExtent).end - kMaxShiftPageCount);
}

// Calls visit(part) for the parts of `bytes` in each segment.
template <class Visitor>
void split_by_segment(IndexRange bytes, Visitor&& visit) {
  while (bytes.size() != 0) {
    const IndexRange part{bytes.begin, std::min(bytes.end, find_segment_end(bytes.begin))};
    visit(part);
    bytes.begin = part.end;
  }
}

// With a permuted list of indices, this lets packing assemble whole pages of the region.
void sort_segments_by_region(std::vector<ByteRun>& runs) {
  if (std::ranges::is_sorted(runs, {}, &ByteRun::region_offset)) return;
  for (auto begin = runs.begin(); begin != runs.end();) {
    const auto end = std::ranges::lower_bound(
        begin, runs.end(), find_segment_end(begin->window_offset), {}, &ByteRun::window_offset);
    std::ranges::sort(std::exchange(begin, end), end, {}, &ByteRun::region_offset);
  }
}

// Puts the start or the end of the declared bytes on a page boundary. An undeclared first or last
// cell is then inaccessible, so every operation on the whole array faults.
size_t select_array_offset(const IndexSet& declared_bytes) {
  if (declared_bytes.empty()) return 0;
  const IndexRange first = declared_bytes.front();
  const size_t boundary = first.begin != 0 ? first.begin : declared_bytes.back().end;
  return (kPageSize - boundary % kPageSize) % kPageSize;
}

}  // namespace

WindowLayout::WindowLayout(const Tiling& tiling, size_t element_size)
    : tiling_(tiling),
      element_size_(element_size),
      placement_(tiling.declaration.stored_indices),
      storage_(tiling.tiles, element_size) {
  std::vector<ByteRun> tile_runs;
  std::vector<ByteRun> export_runs;
  std::vector<ByteRun> import_runs;
  append_runs(tiling.get_tile().owned_cells, storage_.get_tile_offset(tiling.rank), tile_runs);
  for (const TileStorage::Edge& edge : storage_.get_edges()) {
    if (edge.writer != tiling.rank && edge.reader != tiling.rank) continue;
    append_runs(intersect_cells(tiling.tiles[edge.writer].owned_cells,
                                tiling.tiles[edge.reader].readable_cells),
                edge.offset_bytes, edge.writer == tiling.rank ? export_runs : import_runs);
  }
  std::vector<IndexRange> declared_bytes;
  for (const std::vector<ByteRun>* runs : {&tile_runs, &import_runs}) {
    for (const ByteRun& run : *runs)
      declared_bytes.push_back({run.window_offset, run.window_offset + run.size});
  }
  declared_bytes = unite_ranges(std::move(declared_bytes));
  if (count_indices(declared_bytes) != placement_.get_cell_count() * element_size)
    array_offset_ = select_array_offset(declared_bytes);
  for (IndexRange& bytes : declared_bytes)
    bytes = {bytes.begin + array_offset_, bytes.end + array_offset_};
  list_pages(declared_bytes);
  tile_runs_ = align_runs(std::move(tile_runs));
  sort_segments_by_region(tile_runs_);
  export_runs_ = align_runs(std::move(export_runs));
  import_runs_ = align_runs(std::move(import_runs));
  for (const ByteRun& run : import_runs_) halo_size_ += run.size;
}

size_t WindowLayout::get_window_size() const {
  const size_t size =
      kMaxShiftPageCount * kPageSize + array_offset_ + placement_.get_cell_count() * element_size_;
  return (size / kHugePageSize + 1) * kHugePageSize;
}

void WindowLayout::append_runs(const CellSet& cells, size_t region_offset,
                               std::vector<ByteRun>& runs) const {
  for_each_cell_run(cells, placement_, Placement(cells), [&](const CellRun& run) {
    runs.push_back({run.source_offset * element_size_,
                    region_offset + run.target_offset * element_size_, run.count * element_size_});
  });
}

std::vector<ByteRun> WindowLayout::align_runs(std::vector<ByteRun> runs) const {
  std::ranges::stable_sort(runs, {}, &ByteRun::window_offset);
  std::vector<ByteRun> parts;
  for (const ByteRun& run : runs) {
    const size_t begin = run.window_offset + array_offset_;
    split_by_segment({begin, begin + run.size}, [&](IndexRange part) {
      parts.push_back({part.begin, run.region_offset + part.begin - begin, part.size()});
    });
  }
  // Export runs overlap, so their parts need not ascend.
  if (!std::ranges::is_sorted(parts, {}, &ByteRun::window_offset))
    std::ranges::stable_sort(parts, {}, &ByteRun::window_offset);
  parts.shrink_to_fit();
  return parts;
}

void WindowLayout::list_pages(const IndexSet& declared_bytes) {
  for (const IndexRange& bytes : declared_bytes)
    pages_.push_back({bytes.begin / kPageSize, (bytes.end - 1) / kPageSize + 1});
  pages_ = unite_ranges(std::move(pages_));
  pages_.shrink_to_fit();
  const auto add_part = [&](IndexRange part) { undeclared_bytes_.push_back(part); };
  auto declared = declared_bytes.begin();
  for (const IndexRange& pages : pages_) {
    size_t offset = pages.begin * kPageSize;
    const size_t end = pages.end * kPageSize;
    for (; declared != declared_bytes.end() && declared->begin < end; ++declared)
      split_by_segment({std::exchange(offset, declared->end), declared->begin}, add_part);
    split_by_segment({offset, end}, add_part);
  }
}

std::optional<size_t> WindowLayout::find_edge_offset(size_t offset) const {
  const auto run = std::ranges::upper_bound(import_runs_, offset, {}, [](const ByteRun& other) {
    return other.window_offset + other.size;
  });
  if (run == import_runs_.end() || offset < run->window_offset) return std::nullopt;
  return run->region_offset + offset - run->window_offset;
}

std::optional<size_t> WindowLayout::find_undeclared_byte(IndexRange bytes) const {
  if (bytes.size() == 0) return std::nullopt;
  const size_t page = bytes.begin / kPageSize;
  const auto pages = std::ranges::upper_bound(pages_, page, {}, &IndexRange::end);
  if (pages == pages_.end() || page < pages->begin) return bytes.begin;
  size_t offset = pages->end * kPageSize;
  const auto range = std::ranges::upper_bound(undeclared_bytes_, bytes.begin, {}, &IndexRange::end);
  if (range != undeclared_bytes_.end()) offset = std::clamp(range->begin, bytes.begin, offset);
  return offset < bytes.end ? std::optional(offset) : std::nullopt;
}

}  // namespace tidemark
