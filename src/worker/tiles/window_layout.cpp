#include "worker/tiles/window_layout.h"

#include <algorithm>

namespace tidemark {
namespace {

// A chunk ends with the extent in which it reaches one of these counts.
constexpr size_t kTargetPageCount = kPagesPerExtent / 2;
constexpr size_t kTargetRangeCount = WindowLayout::kMaxRangeCount - kPagesPerExtent / 2;

// Returns the bytes of `chunk` that are not in `declared_bytes`.
std::vector<IndexRange> list_undeclared_bytes(const Chunk& chunk, const IndexSet& declared_bytes) {
  std::vector<IndexRange> result;
  for (const PageRange& pages : chunk.pages) {
    size_t offset = pages.begin * kPageSize;
    const size_t end = pages.end * kPageSize;
    for (auto range = std::ranges::upper_bound(declared_bytes, offset, {}, &IndexRange::end);
         range != declared_bytes.end() && range->begin < end; ++range) {
      if (offset < range->begin) result.push_back({offset, range->begin});
      offset = range->end;
    }
    if (offset < end) result.push_back({offset, end});
  }
  return result;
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
  create_chunks(declared_bytes);
  distribute_runs(std::move(tile_runs), &Chunk::tile_runs);
  distribute_runs(std::move(export_runs), &Chunk::export_runs);
  distribute_runs(std::move(import_runs), &Chunk::import_runs);
  for (Chunk& chunk : chunks_) {
    chunk.halo_offset = halo_size_;
    for (const ByteRun& run : chunk.import_runs) halo_size_ += run.size;
  }
}

size_t WindowLayout::get_window_size() const {
  const size_t size = array_offset_ + placement_.get_cell_count() * element_size_;
  return (size / kHugePageSize + 1) * kHugePageSize;
}

void WindowLayout::append_runs(const CellSet& cells, size_t region_offset,
                               std::vector<ByteRun>& runs) const {
  for_each_cell_run(cells, placement_, Placement(cells), [&](const CellRun& run) {
    runs.push_back({run.source_offset * element_size_,
                    region_offset + run.target_offset * element_size_, run.count * element_size_});
  });
}

void WindowLayout::create_chunks(const IndexSet& declared_bytes) {
  std::vector<IndexRange> declared_pages;
  for (const IndexRange& bytes : declared_bytes)
    declared_pages.push_back({bytes.begin / kPageSize, (bytes.end - 1) / kPageSize + 1});
  size_t page_count = 0;
  for (IndexRange pages : unite_ranges(std::move(declared_pages))) {
    while (pages.size() != 0) {
      if (chunks_.empty() ||
          (pages.begin >= chunks_.back().get_hull().end &&
           (page_count >= kTargetPageCount || chunks_.back().pages.size() >= kTargetRangeCount))) {
        chunks_.emplace_back();
        page_count = 0;
      }
      std::vector<PageRange>& ranges = chunks_.back().pages;
      if (ranges.empty() || ranges.back().end != pages.begin) ranges.push_back({pages.begin});
      ranges.back().end = std::min(pages.end, get_aligned_range(pages.begin, kPagesPerExtent).end);
      page_count += ranges.back().end - pages.begin;
      pages.begin = ranges.back().end;
    }
  }
  for (Chunk& chunk : chunks_)
    chunk.undeclared_bytes = list_undeclared_bytes(chunk, declared_bytes);
}

void WindowLayout::distribute_runs(std::vector<ByteRun> runs, std::vector<ByteRun> Chunk::*list) {
  std::ranges::stable_sort(runs, {}, &ByteRun::window_offset);
  for (ByteRun run : runs) {
    run.window_offset += array_offset_;
    while (run.size != 0) {
      Chunk& chunk = chunks_[find_chunk(run.window_offset / kPageSize).value()];
      const size_t size = std::min(run.size, chunk.get_hull().end * kPageSize - run.window_offset);
      (chunk.*list).push_back({run.window_offset, run.region_offset, size});
      run = {run.window_offset + size, run.region_offset + size, run.size - size};
    }
  }
}

std::optional<size_t> WindowLayout::find_chunk(size_t page) const {
  const auto chunk = std::ranges::upper_bound(
      chunks_, page, {}, [](const Chunk& candidate) { return candidate.get_hull().end; });
  if (chunk == chunks_.end()) return std::nullopt;
  const auto range = std::ranges::upper_bound(chunk->pages, page, {}, &PageRange::end);
  if (range == chunk->pages.end() || !range->contains_page(page)) return std::nullopt;
  return chunk - chunks_.begin();
}

std::optional<size_t> WindowLayout::find_edge_offset(size_t offset) const {
  const std::vector<ByteRun>& runs = chunks_[find_chunk(offset / kPageSize).value()].import_runs;
  const auto run = std::ranges::upper_bound(
      runs, offset, {}, [](const ByteRun& other) { return other.window_offset + other.size; });
  if (run == runs.end() || offset < run->window_offset) return std::nullopt;
  return run->region_offset + offset - run->window_offset;
}

std::optional<size_t> WindowLayout::find_undeclared_byte(IndexRange bytes) const {
  for (size_t offset = bytes.begin; offset < bytes.end;) {
    const std::optional<size_t> index = find_chunk(offset / kPageSize);
    if (!index) return offset;
    const size_t end = std::min(bytes.end, (offset / kPageSize + 1) * kPageSize);
    const std::vector<IndexRange>& ranges = chunks_[*index].undeclared_bytes;
    const auto range = std::ranges::upper_bound(ranges, offset, {}, &IndexRange::end);
    if (range != ranges.end() && range->begin < end) return std::max(offset, range->begin);
    offset = end;
  }
  return std::nullopt;
}

}  // namespace tidemark
