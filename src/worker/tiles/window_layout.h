// The run lists that connect a rank's window with the region of a tiled array.
#pragma once

#include "worker/tiles/stored_array.h"
#include "worker/tiles/tiling.h"

namespace tidemark {

// A window starts this many pages into its memory at most, which is its *shift*. Arrays that start
// at one offset in huge pages would share cache sets, and alias in the processor's store buffer.
inline constexpr size_t kMaxShiftPageCount = 15;

// Immutable. Arrays of one tiling and element size share it. `tiling` must outlive it.
//
// A *segment* of the window ends where an extent ends under some shift, and no element of a list
// crosses that. All lists ascend in the window, but the tile runs of one segment in the region.
class WindowLayout {
 public:
  WindowLayout(const Tiling& tiling, size_t element_size);

  const Tiling& get_tiling() const { return tiling_; }
  const Placement& get_placement() const { return placement_; }
  const TileStorage& get_storage() const { return storage_; }
  // The offset of the first stored cell in the window, which is below kPageSize.
  size_t get_array_offset() const { return array_offset_; }
  // A multiple of kHugePageSize that suffices for any shift.
  size_t get_window_size() const;
  size_t get_halo_size() const { return halo_size_; }

  // The pages that have a cell of the tile or the halo. These ranges are maximal.
  const IndexSet& get_pages() const { return pages_; }
  std::span<const ByteRun> get_tile_runs() const { return tile_runs_; }
  // The cells of the tile that other ranks read, and their edges.
  std::span<const ByteRun> get_export_runs() const { return export_runs_; }
  // The halo, and the edges of other ranks.
  std::span<const ByteRun> get_import_runs() const { return import_runs_; }
  // The remaining bytes of get_pages().
  std::span<const IndexRange> get_undeclared_bytes() const { return undeclared_bytes_; }

  bool is_poisoned(size_t offset) const { return contains_index(undeclared_bytes_, offset); }
  // Returns the offset in the region of the byte at `offset`, if that is in the halo.
  std::optional<size_t> find_edge_offset(size_t offset) const;
  // Returns the offset of the first of `bytes` that is outside the tile and the halo.
  std::optional<size_t> find_undeclared_byte(IndexRange bytes) const;

 private:
  void append_runs(const CellSet& cells, size_t region_offset, std::vector<ByteRun>& runs) const;
  // Sorts and splits `runs`, and adds the array's offset.
  std::vector<ByteRun> align_runs(std::vector<ByteRun> runs) const;
  void list_pages(const IndexSet& declared_bytes);

  const Tiling& tiling_;
  size_t element_size_;
  Placement placement_;
  TileStorage storage_;
  IndexSet pages_;
  std::vector<ByteRun> tile_runs_;
  std::vector<ByteRun> export_runs_;
  std::vector<ByteRun> import_runs_;
  std::vector<IndexRange> undeclared_bytes_;
  size_t array_offset_ = 0;
  size_t halo_size_ = 0;
};

}  // namespace tidemark
