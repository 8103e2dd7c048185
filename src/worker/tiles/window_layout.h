// The run lists that connect a rank's window with the region of a tiled array.
#pragma once

#include "worker/tiles/stored_array.h"
#include "worker/tiles/tiling.h"

namespace tidemark {

// A part of a window that is opened, filled and packed as a whole. All lists ascend in the window.
// Chunks depend only on the declaration, so a replay on another kernel has the same ones.
struct Chunk {
  // The pages that have a cell of the tile or the halo.
  std::vector<PageRange> pages;
  std::vector<ByteRun> tile_runs;
  // The cells of the tile that other ranks read, and their edges.
  std::vector<ByteRun> export_runs;
  // The halo, and the edges of other ranks.
  std::vector<ByteRun> import_runs;
  // The remaining bytes of `pages`.
  std::vector<IndexRange> undeclared_bytes;
  // The size of the import runs of the earlier chunks.
  size_t halo_offset = 0;

  // The aligned extents that have `pages`. No other chunk has a page of them.
  PageRange get_hull() const {
    return {get_aligned_range(pages.front().begin, kPagesPerExtent).begin,
            get_aligned_range(pages.back().end - 1, kPagesPerExtent).end};
  }
};

// Immutable. Arrays of one tiling and element size share it. `tiling` must outlive it.
class WindowLayout {
 public:
  // A chunk has at most this many ranges of pages.
  static constexpr size_t kMaxRangeCount = 128 + kPagesPerExtent / 2;

  WindowLayout(const Tiling& tiling, size_t element_size);

  const Tiling& get_tiling() const { return tiling_; }
  const Placement& get_placement() const { return placement_; }
  const TileStorage& get_storage() const { return storage_; }
  const std::vector<Chunk>& get_chunks() const { return chunks_; }
  // The offset of the first stored cell in the window, which is below kPageSize.
  size_t get_array_offset() const { return array_offset_; }
  // A positive multiple of kHugePageSize.
  size_t get_window_size() const;
  size_t get_halo_size() const { return halo_size_; }
  // Returns the index of the chunk that has `page` among its pages.
  std::optional<size_t> find_chunk(size_t page) const;
  // Returns the offset in the region of the byte at `offset`, if that is in the halo.
  std::optional<size_t> find_edge_offset(size_t offset) const;
  // Returns the offset of the first of `bytes` that is outside the tile and the halo.
  std::optional<size_t> find_undeclared_byte(IndexRange bytes) const;

 private:
  void append_runs(const CellSet& cells, size_t region_offset, std::vector<ByteRun>& runs) const;
  void create_chunks(const std::vector<IndexRange>& declared_bytes);
  void distribute_runs(std::vector<ByteRun> runs, std::vector<ByteRun> Chunk::*list);

  const Tiling& tiling_;
  size_t element_size_;
  Placement placement_;
  TileStorage storage_;
  std::vector<Chunk> chunks_;
  size_t array_offset_ = 0;
  size_t halo_size_ = 0;
};

}  // namespace tidemark
