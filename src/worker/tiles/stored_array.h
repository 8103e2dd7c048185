// The contents of a tiled array's region, in the layout of TileStorage.
#pragma once

#include <cstring>

#include "common/pages.h"
#include "tiling/tile_storage.h"

namespace tidemark {

// Bytes that are consecutive in a window or buffer, and in the region.
struct ByteRun {
  size_t window_offset = 0;
  size_t region_offset = 0;
  size_t size = 0;
};

// Calls visit(part) for the parts of `run` in each page of the region.
template <class Visitor>
void split_by_region_page(ByteRun run, Visitor&& visit) {
  while (run.size != 0) {
    const size_t size = std::min(run.size, kPageSize - run.region_offset % kPageSize);
    visit(ByteRun{run.window_offset, run.region_offset, size});
    run = {run.window_offset + size, run.region_offset + size, run.size - size};
  }
}

// Most runs of a halo are one number, for which a call would cost more than the access.
inline bool are_bytes_equal(const std::byte* first, const std::byte* second, size_t size) {
  if (size == sizeof(double)) return std::memcmp(first, second, sizeof(double)) == 0;
  return std::memcmp(first, second, size) == 0;
}

inline void copy_bytes(std::byte* target, const std::byte* source, size_t size) {
  if (size == sizeof(double)) {
    std::memcpy(target, source, sizeof(double));
  } else {
    std::memcpy(target, source, size);
  }
}

// A view. Its functions access the region, and so cause page faults.
struct StoredArray {
  std::span<const Tile> tiles;
  const TileStorage& storage;
  std::byte* region;
  size_t element_size;

  std::span<const std::byte> get_tile(size_t rank) const;
  // The start of the page mask of `rank`, and then the edges that it writes or reads.
  std::vector<std::span<const std::byte>> list_small_parts(size_t rank) const;
  // The page mask of `rank`. `region_offset` is in its tile.
  bool is_page_written(size_t rank, size_t region_offset) const;
  void mark_page_written(size_t rank, size_t region_offset) const;
  bool are_all_owned(const CellSet& cells) const;
  // Copies `cells` from their owners' tiles to `buffer`. Other cells of `buffer` stay unchanged.
  void gather_cells(const CellSet& cells, const Placement& placement, std::byte* buffer) const;
  // Fills the tile and the edges of `rank`, which are zero, from an array with other tiles.
  void fill_tile(size_t rank, const StoredArray& source) const;

 private:
  // Calls visit(offset, bytes) for the parts of `cells` in each page of a tile.
  template <class Visitor>
  void visit_cells(const CellSet& cells, const Placement& placement, Visitor&& visit) const;
};

}  // namespace tidemark
