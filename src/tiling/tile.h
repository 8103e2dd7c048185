// One rank's declaration in a tiling, and the regions in which all ranks store theirs. Snapshots
// contain those regions, so their format is stable.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "tiling/index_set.h"

namespace tidemark {

inline constexpr size_t kMaxTilingDimensionCount = 7;
// Bounds the product of a tiling's extents, so that no offset overflows.
inline constexpr size_t kMaxTiledCellCount = size_t{1} << 38;

// Its dimensions are in the order of their strides, so the last varies fastest.
struct Tile {
  std::vector<size_t> extents;
  // The program lists the dimensions in reverse.
  bool is_fortran_order = false;
  CellSet owned_cells;
  // The owned cells and the halo.
  CellSet readable_cells;

  bool operator==(const Tile&) const = default;

  // For example "cell [3, 5]". `indices` are in the order of `extents`.
  std::string describe_cell(std::vector<size_t> indices) const;
  // For example "(40, 60) in Fortran order".
  std::string describe_extents() const;
};

// A tiling NAME has two regions. This one has a TileEntry per rank.
inline constexpr std::string_view kTileTablePrefix = "tidemark.tiling.";
// This one has the results of encode_tile(), one after the other.
inline constexpr std::string_view kTileWordsPrefix = "tidemark.tiles.";

struct TileEntry {
  // 0 until the rank has declared its tile.
  uint64_t word_count;
  // Distinguishes the tiling from the others of its job.
  uint64_t tiling_number;
};

// The first word is not 0.
std::vector<uint64_t> encode_tile(const Tile& tile);
// Throws std::invalid_argument unless `words` are the encoding of a valid tile.
Tile decode_tile(std::span<const uint64_t> words);

// Decodes all tiles. Throws std::invalid_argument unless they have the same extents and order, and
// share no owned cell.
std::vector<Tile> decode_tiling(std::span<const TileEntry> entries,
                                std::span<const uint64_t> words);

}  // namespace tidemark
