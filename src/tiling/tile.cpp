#include "tiling/tile.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

namespace tidemark {
namespace {

[[noreturn]] void throw_malformed_tile() {
  throw std::invalid_argument("the stored declaration of a tile is malformed");
}

class WordReader {
 public:
  explicit WordReader(std::span<const uint64_t> words) : words_(words) {}

  uint64_t read_word(uint64_t minimum, uint64_t maximum) {
    if (words_.empty() || words_[0] < minimum || words_[0] > maximum) throw_malformed_tile();
    return std::exchange(words_, words_.subspan(1))[0];
  }

  IndexSet read_indices(size_t extent) {
    IndexSet set;
    for (size_t count = read_word(0, extent); count != 0; --count) {
      const size_t begin = read_word(set.empty() ? 0 : set.back().end + 1, extent);
      set.push_back({begin, read_word(begin + 1, extent)});
    }
    return set;
  }

 private:
  std::span<const uint64_t> words_;
};

void check_pair(const std::vector<Tile>& tiles, size_t first_rank, size_t second_rank) {
  const Tile& first = tiles[first_rank];
  const Tile& second = tiles[second_rank];
  if (first.extents != second.extents || first.is_fortran_order != second.is_fortran_order) {
    throw std::invalid_argument(fmt::format("rank {} has the extents {}, but rank {} has {}",
                                            first_rank, first.describe_extents(), second_rank,
                                            second.describe_extents()));
  }
  const CellSet common_cells = intersect_cells(first.owned_cells, second.owned_cells);
  if (count_cells(common_cells) == 0) return;
  std::vector<size_t> indices;
  for (const IndexSet& set : common_cells) indices.push_back(set.front().begin);
  throw std::invalid_argument(fmt::format("{} is in the tiles of both rank {} and rank {}",
                                          first.describe_cell(indices), first_rank, second_rank));
}

}  // namespace

std::string Tile::describe_cell(std::vector<size_t> indices) const {
  if (!is_fortran_order) return fmt::format("cell [{}]", fmt::join(indices, ", "));
  std::ranges::reverse(indices);
  return fmt::format("cell [{}] (counted from 0)", fmt::join(indices, ", "));
}

std::string Tile::describe_extents() const {
  if (!is_fortran_order) return fmt::format("({})", fmt::join(extents, ", "));
  return fmt::format("({}) in Fortran order", fmt::join(extents.rbegin(), extents.rend(), ", "));
}

std::vector<uint64_t> encode_tile(const Tile& tile) {
  std::vector<uint64_t> words{tile.extents.size(), uint64_t{tile.is_fortran_order}};
  for (size_t dimension = 0; dimension < tile.extents.size(); ++dimension) {
    words.push_back(tile.extents[dimension]);
    for (const CellSet* cells : {&tile.owned_cells, &tile.readable_cells}) {
      words.push_back((*cells)[dimension].size());
      for (const IndexRange& range : (*cells)[dimension])
        words.insert(words.end(), {range.begin, range.end});
    }
  }
  return words;
}

Tile decode_tile(std::span<const uint64_t> words) {
  WordReader reader(words);
  Tile tile;
  const size_t dimension_count = reader.read_word(1, kMaxTilingDimensionCount);
  tile.is_fortran_order = reader.read_word(0, 1) != 0;
  for (size_t max_extent = kMaxTiledCellCount; tile.extents.size() < dimension_count;) {
    const size_t extent = tile.extents.emplace_back(reader.read_word(1, max_extent));
    max_extent /= extent;
    tile.owned_cells.push_back(reader.read_indices(extent));
    tile.readable_cells.push_back(reader.read_indices(extent));
  }
  return tile;
}

std::vector<Tile> decode_tiling(std::span<const TileEntry> entries,
                                std::span<const uint64_t> words) {
  std::vector<Tile> tiles;
  for (const TileEntry& entry : entries) {
    if (entry.word_count > words.size()) throw_malformed_tile();
    tiles.push_back(decode_tile(words.first(entry.word_count)));
    words = words.subspan(entry.word_count);
    for (size_t rank = 0; rank + 1 < tiles.size(); ++rank)
      check_pair(tiles, rank, tiles.size() - 1);
  }
  return tiles;
}

}  // namespace tidemark
