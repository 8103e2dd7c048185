#include "worker/tiles/redistribution.h"

#include <fmt/format.h>

#include <algorithm>

#include "worker/process/signal_blocker.h"
#include "worker/tiles/stored_array.h"

namespace tidemark {
namespace {

struct Move {
  std::string source_name;
  std::string target_name;
  size_t source_size = 0;
  const std::vector<Tile>* source_tiles = nullptr;
};

// Other ranks may already have created the target. Returns nothing for a region that has another
// tiling or other elements, which its mapping then refuses.
std::optional<Move> find_next_move(Worker& worker, const std::string& name, const Tiling& tiling,
                                   ElementType element) {
  if (tiling.previous_tiles.empty()) return std::nullopt;
  const SignalBlocker signal_blocker;
  const std::string temporary_name = "tidemark.moving." + name;
  if (temporary_name.size() > kMaxRegionNameSize)
    throw std::invalid_argument("name is too long for a resume with another worker count");
  for (Move move : {Move{name, temporary_name}, Move{temporary_name, name}}) {
    move.source_size = worker.find_region_size(move.source_name);
    const std::optional<TiledArrayIdentity> identity = decode_array_identity(move.source_size);
    if (!identity) continue;
    const auto previous = tiling.previous_tiles.find(identity->tiling_number);
    const bool is_previous = previous != tiling.previous_tiles.end();
    if (identity->element != element ||
        (!is_previous && identity->tiling_number != tiling.number)) {
      throw std::invalid_argument(fmt::format(
          "\"{}\" has other elements or another tiling in the snapshot of --resume", name));
    }
    move.source_tiles = is_previous ? &previous->second : &tiling.tiles;
    if (is_previous || move.source_name == temporary_name) return move;
  }
  return std::nullopt;
}

void check_coverage(const std::string& name, const Tile& tile, std::span<const Tile> source_tiles) {
  if (tile.extents != source_tiles[0].extents ||
      tile.is_fortran_order != source_tiles[0].is_fortran_order) {
    throw std::invalid_argument(
        fmt::format("\"{}\" has the extents {}, but {} in the snapshot of --resume", name,
                    tile.describe_extents(), source_tiles[0].describe_extents()));
  }
  size_t missing_count = count_cells(tile.owned_cells);
  for (const Tile& source : source_tiles)
    missing_count -= count_cells(intersect_cells(source.owned_cells, tile.owned_cells));
  if (missing_count == 0) return;
  throw std::invalid_argument(fmt::format(
      "{} cells of this rank's tile of \"{}\" have no owner in the snapshot of --resume",
      missing_count, name));
}

// A rank that arrived at a barrier of the program instead would lose its tile. So all ranks set a
// flag, and pass one barrier, before any frees the source.
void wait_for_ranks(Worker& worker, const std::string& name, const std::string& flags_name,
                    const Tiling& tiling) {
  const size_t count = tiling.tiles.size();
  const std::span flags(static_cast<uint8_t*>(worker.map_region(flags_name, count)), count);
  if (flags[tiling.rank] == 0) {
    worker.check_internal_barrier();
    flags[tiling.rank] = 1;
    worker.wait_internal_barrier();
  }
  const auto missing_flag = std::ranges::find(flags, 0);
  if (missing_flag == flags.end()) return;
  throw std::invalid_argument(
      fmt::format("rank {} has arrived at a barrier or mapped another array than \"{}\"; after a "
                  "resume with another worker count, all ranks map the arrays in the same order",
                  missing_flag - flags.begin(), name));
}

void copy_tile(Worker& worker, const Move& move, const Tiling& tiling, ElementType element) {
  const auto map_region = [&](const std::string& name, size_t size) {
    return static_cast<std::byte*>(worker.map_region(name, size));
  };
  const TileStorage source_storage(*move.source_tiles, element.size_bytes);
  const TileStorage storage(tiling.tiles, element.size_bytes);
  const StoredArray source{*move.source_tiles, source_storage,
                           map_region(move.source_name, move.source_size), element.size_bytes};
  const StoredArray target{
      tiling.tiles, storage,
      map_region(move.target_name, storage.get_region_size({tiling.number, element})),
      element.size_bytes};
  target.fill_tile(tiling.rank, source);
}

}  // namespace

bool needs_redistribution(Worker& worker, const std::string& name, const Tiling& tiling,
                          ElementType element) {
  return find_next_move(worker, name, tiling, element).has_value();
}

void redistribute_array(Worker& worker, const std::string& name, const Tiling& tiling,
                        ElementType element) {
  // The tiling's number has at most 5 digits, so this is no longer than the temporary name.
  const std::string flags_name = fmt::format("tidemark.{}.{}", tiling.number, name);
  while (const std::optional<Move> move = find_next_move(worker, name, tiling, element)) {
    check_coverage(name, tiling.get_tile(), *move->source_tiles);
    wait_for_ranks(worker, name, flags_name, tiling);
    worker.check_internal_barrier();
    copy_tile(worker, *move, tiling, element);
    std::vector freed_names{move->source_name};
    if (move->target_name == name) freed_names.push_back(flags_name);
    worker.wait_internal_barrier(freed_names);
  }
}

}  // namespace tidemark
