// A tiling as one rank sees it, and the exchange of the ranks' declarations.
#pragma once

#include <map>
#include <string>

#include "tidemark/tiles.h"
#include "tiling/placement.h"
#include "tiling/tile.h"
#include "worker/session/worker.h"

namespace tidemark {

// The arguments of tdm_declare_tiling. Dimensions are in the order of Tile.
struct TileDeclaration {
  Tile tile;
  // The argument of the window's Placement.
  std::vector<std::vector<IndexRange>> stored_indices;
  // The results of tdm_get_stored_range.
  std::vector<IndexRange> stored_ranges;
  bool allows_invalid_operations = false;
  bool checks_all_accesses = false;

  bool operator==(const TileDeclaration&) const = default;
};

// Throws std::invalid_argument.
TileDeclaration parse_tile_declaration(size_t dimension_count, const tdm_tile_dimension* dimensions,
                                       unsigned flags);

// Immutable.
struct Tiling {
  std::string name;
  uint64_t number = 0;
  size_t rank = 0;
  TileDeclaration declaration;
  // By rank.
  std::vector<Tile> tiles;
  // By tiling number, the tiles of this name in earlier jobs, which had other worker counts.
  std::map<uint64_t, std::vector<Tile>> previous_tiles;

  const Tile& get_tile() const { return declaration.tile; }
};

// Publishes `declaration` and waits for those of the other ranks, unless the rank has done so
// before a restart. For the synchronizing thread. Throws as Worker does.
Tiling exchange_declarations(Worker& worker, const std::string& name, TileDeclaration declaration);

// Converts the `slices` of tdm_gather_cells, which may be null. Throws std::invalid_argument.
CellSet parse_slices(const Tile& tile, const tdm_slice* slices);

}  // namespace tidemark
