// The layout of the region that stores a tiled array. Each of its pages has one writer.
//
//   tile 0 | tile 1 | ... | edges of 0 | edges of 1 | ... | page mask of 0 | page mask of 1 | ...
//
// A tile is dense, with ascending indices. An *edge* is a second, dense copy of the cells of one
// tile that are in one other rank's halo. A *page mask* has a bit for each page of a tile, which is
// set if the page has ever held anything but zeros. Snapshots contain this layout, so it is stable.
#pragma once

#include <optional>

#include "common/array_type.h"
#include "tiling/placement.h"
#include "tiling/tile.h"

namespace tidemark {

bool is_tiled_element_type(ElementType element);

// What all ranks must agree on when they map an array.
struct TiledArrayIdentity {
  uint64_t tiling_number = 0;
  ElementType element;
};

// The size of the region encodes the identity, and is odd. A rank with another identity, or one
// that maps an ordinary array of that name, therefore fails. Returns nothing for another region.
std::optional<TiledArrayIdentity> decode_array_identity(uint64_t region_size_bytes);
// The tiling numbers below this have different sizes.
inline constexpr uint64_t kMaxTilingCount = 32768;

class TileStorage {
 public:
  struct Edge {
    size_t writer = 0;
    size_t reader = 0;
    size_t offset_bytes = 0;
    size_t size_bytes = 0;
  };

  TileStorage(std::span<const Tile> tiles, size_t element_size);

  size_t get_region_size(const TiledArrayIdentity& identity) const;
  size_t get_tile_offset(size_t rank) const { return tile_offsets_[rank]; }
  size_t get_page_mask_offset(size_t rank) const { return page_mask_offsets_[rank]; }
  const std::vector<Edge>& get_edges() const { return edges_; }

 private:
  std::vector<size_t> tile_offsets_;
  std::vector<size_t> page_mask_offsets_;
  std::vector<Edge> edges_;
  size_t size_bytes_ = 0;
};

// Calls visit(rank, run) for the owned ones of `cells`. The run's source is that rank's dense tile.
void for_each_tile_run(std::span<const Tile> tiles, const CellSet& cells, const Placement& target,
                       const std::function<void(size_t, const CellRun&)>& visit);

// Fills `size_bytes` at `target` with quiet NaNs, which stand for cells that no rank owns.
void fill_unowned_cells(std::byte* target, size_t size_bytes);

}  // namespace tidemark
