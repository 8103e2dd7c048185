#include "tiling/tile_storage.h"

#include <algorithm>
#include <climits>
#include <cstring>

#include "common/pages.h"

namespace tidemark {
namespace {

// The index of an element type is part of the identity.
constexpr std::array<ElementType, 4> kElementTypes{{{ElementKind::real, 4},
                                                    {ElementKind::real, 8},
                                                    {ElementKind::complex, 8},
                                                    {ElementKind::complex, 16}}};
// The remainder of the region's size by this unit is the identity.
constexpr size_t kIdentityUnit = 2 * kElementTypes.size() * kMaxTilingCount;

size_t round_up(size_t value, size_t unit) { return (value + unit - 1) / unit * unit; }

// Blocks and huge pages are cheapest with one writer, and a large part can afford the padding.
size_t select_alignment(size_t size_bytes) {
  if (size_bytes >= 4 * kHugePageSize) return kHugePageSize;
  return size_bytes >= kBlockSize / 4 ? kBlockSize : kPageSize;
}

}  // namespace

bool is_tiled_element_type(ElementType element) {
  return std::ranges::find(kElementTypes, element) != kElementTypes.end();
}

std::optional<TiledArrayIdentity> decode_array_identity(uint64_t region_size_bytes) {
  if (region_size_bytes % 2 == 0) return std::nullopt;
  const uint64_t code = region_size_bytes % kIdentityUnit / 2;
  return {{code / kElementTypes.size(), kElementTypes[code % kElementTypes.size()]}};
}

TileStorage::TileStorage(std::span<const Tile> tiles, size_t element_size) {
  const auto add_part = [&](size_t size_bytes, size_t alignment) {
    const size_t offset = round_up(size_bytes_, alignment);
    size_bytes_ = round_up(offset + size_bytes, alignment);
    return offset;
  };
  std::vector<size_t> tile_sizes;
  for (const Tile& tile : tiles) {
    const size_t size = tile_sizes.emplace_back(count_cells(tile.owned_cells) * element_size);
    tile_offsets_.push_back(add_part(size, select_alignment(size)));
  }
  for (size_t writer = 0; writer < tiles.size(); ++writer) {
    add_part(0, std::min(select_alignment(tile_sizes[writer]), kBlockSize));
    for (size_t reader = 0; reader < tiles.size(); ++reader) {
      if (reader == writer) continue;
      const size_t size = element_size * count_cells(intersect_cells(tiles[writer].owned_cells,
                                                                     tiles[reader].readable_cells));
      if (size != 0) edges_.push_back({writer, reader, add_part(size, kPageSize), size});
    }
  }
  add_part(0, kBlockSize);
  for (const size_t size : tile_sizes)
    page_mask_offsets_.push_back(add_part(size / kPageSize / CHAR_BIT + 1, kPageSize));
}

size_t TileStorage::get_region_size(const TiledArrayIdentity& identity) const {
  const size_t type_index =
      std::ranges::find(kElementTypes, identity.element) - kElementTypes.begin();
  const size_t code = identity.tiling_number * kElementTypes.size() + type_index;
  return round_up(size_bytes_, kIdentityUnit) + 2 * code + 1;
}

void for_each_tile_run(std::span<const Tile> tiles, const CellSet& cells, const Placement& target,
                       const std::function<void(size_t, const CellRun&)>& visit) {
  for (size_t rank = 0; rank < tiles.size(); ++rank) {
    const CellSet owned_cells = intersect_cells(tiles[rank].owned_cells, cells);
    if (count_cells(owned_cells) == 0) continue;
    for_each_cell_run(owned_cells, Placement(tiles[rank].owned_cells), target,
                      [&](const CellRun& run) { visit(rank, run); });
  }
}

void fill_unowned_cells(std::byte* target, size_t size_bytes) {
  // A value with all bits set is a quiet NaN in every format.
  std::memset(target, UCHAR_MAX, size_bytes);
}

}  // namespace tidemark
