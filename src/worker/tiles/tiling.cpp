#include "worker/tiles/tiling.h"

#include <fmt/format.h>

#include <algorithm>

#include "tiling/tile_storage.h"

namespace tidemark {
namespace {

static_assert(TDM_MAX_TILING_DIMENSION_COUNT == kMaxTilingDimensionCount);

struct DimensionIndices {
  IndexSet owned;
  IndexSet readable;
  // The indices of a compact array in its order, and their range for tdm_get_stored_range.
  std::vector<IndexRange> compact_indices;
  IndexRange compact_range;
};

IndexRange widen_range(IndexRange range, size_t margin, size_t extent) {
  return {range.begin - std::min(range.begin, margin),
          range.end + std::min(extent - range.end, margin)};
}

DimensionIndices parse_range(const tdm_tile_dimension& dimension, bool reserves_halo) {
  const size_t extent = dimension.extent;
  if (dimension.begin > dimension.end || dimension.end > extent) {
    throw std::invalid_argument(fmt::format("begin {} and end {} are no range within the extent {}",
                                            dimension.begin, dimension.end, extent));
  }
  if (dimension.begin == dimension.end) return {};
  const IndexRange owned{dimension.begin, dimension.end};
  const size_t width = std::min(dimension.halo_width, extent);
  std::vector<IndexRange> readable{widen_range(owned, width, extent)};
  // A stencil that is wider than the halo then reads poison, and not the next row.
  const IndexRange stored = widen_range(readable[0], reserves_halo && width == 0 ? 2 : 1, extent);
  if (dimension.is_periodic != 0) {
    readable.push_back({std::min(extent + owned.begin - width, extent), extent});
    readable.push_back({0, std::max(owned.end + width, extent) - extent});
  }
  return {{owned}, unite_ranges(readable), {stored}, stored};
}

// Returns the fewest ranges that have `indices` in their order.
std::vector<IndexRange> convert_to_ranges(std::span<const size_t> indices) {
  std::vector<IndexRange> ranges;
  for (const size_t index : indices) {
    if (ranges.empty() || ranges.back().end != index) ranges.push_back({index, index});
    ++ranges.back().end;
  }
  return ranges;
}

void check_distinct_indices(std::vector<IndexRange> ranges) {
  std::sort(ranges.begin(), ranges.end());
  for (size_t number = 1; number < ranges.size(); ++number) {
    if (ranges[number].begin >= ranges[number - 1].end) continue;
    throw std::invalid_argument(fmt::format("indices has {} twice", ranges[number].begin));
  }
}

DimensionIndices parse_index_list(const tdm_tile_dimension& dimension) {
  if (dimension.begin != 0 || dimension.end != 0 || dimension.halo_width != 0 ||
      dimension.is_periodic != 0) {
    throw std::invalid_argument("with indices, begin, end, halo_width and is_periodic must be 0");
  }
  if (dimension.owned_count > dimension.extent ||
      dimension.ghost_count > dimension.extent - dimension.owned_count) {
    throw std::invalid_argument(
        fmt::format("owned_count {} and ghost_count {} exceed the extent {}", dimension.owned_count,
                    dimension.ghost_count, dimension.extent));
  }
  if (dimension.indices == nullptr) throw std::invalid_argument("indices is NULL");
  const std::span indices(dimension.indices, dimension.owned_count + dimension.ghost_count);
  if (const size_t maximum = std::ranges::max(indices); maximum >= dimension.extent) {
    throw std::invalid_argument(
        fmt::format("indices has {}, which is not below the extent {}", maximum, dimension.extent));
  }
  const std::vector<IndexRange> ranges = convert_to_ranges(indices);
  check_distinct_indices(ranges);
  return {unite_ranges(convert_to_ranges(indices.first(dimension.owned_count))),
          unite_ranges(ranges),
          ranges,
          {0, indices.size()}};
}

void add_dimension(TileDeclaration& declaration, const tdm_tile_dimension& dimension,
                   unsigned flags) {
  const bool is_compact = (flags & TDM_COMPACT) != 0;
  Tile& tile = declaration.tile;
  size_t max_extent = kMaxTiledCellCount;
  for (const size_t extent : tile.extents) max_extent /= extent;
  if (dimension.extent == 0) throw std::invalid_argument("extent is 0");
  if (dimension.extent > max_extent) {
    throw std::invalid_argument(fmt::format("with the extent {}, the array has more than {} cells",
                                            dimension.extent, kMaxTiledCellCount));
  }
  if (is_compact && dimension.is_periodic != 0)
    throw std::invalid_argument("is_periodic is set, which TDM_COMPACT does not support");
  const bool has_list = dimension.owned_count != 0 || dimension.ghost_count != 0;
  const DimensionIndices indices = has_list
                                       ? parse_index_list(dimension)
                                       : parse_range(dimension, (flags & TDM_RESERVE_HALO) != 0);
  const IndexRange whole_range{0, dimension.extent};
  tile.extents.push_back(dimension.extent);
  tile.owned_cells.push_back(indices.owned);
  tile.readable_cells.push_back(indices.readable);
  declaration.stored_indices.push_back(is_compact ? indices.compact_indices
                                                  : std::vector{whole_range});
  declaration.stored_ranges.push_back(is_compact ? indices.compact_range : whole_range);
}

template <class Element>
std::span<Element> map_elements(Worker& worker, const std::string& name, size_t size_bytes) {
  return {static_cast<Element*>(worker.map_region(name, size_bytes)), size_bytes / sizeof(Element)};
}

// Each resume with another worker count adds a version of a tiling's regions.
std::string get_version_name(const std::string& name, size_t version) {
  return version == 0 ? name : fmt::format("{}.version.{}", name, version);
}

// Returns 0 if that version does not exist.
size_t find_worker_count(Worker& worker, const std::string& name, size_t version) {
  const std::string region_name = std::string(kTileTablePrefix) + get_version_name(name, version);
  if (region_name.size() > kMaxRegionNameSize) return 0;
  return worker.find_region_size(region_name) / sizeof(TileEntry);
}

std::span<TileEntry> map_tile_table(Worker& worker, const std::string& name, size_t worker_count) {
  return map_elements<TileEntry>(worker, std::string(kTileTablePrefix) + name,
                                 worker_count * sizeof(TileEntry));
}

// A snapshot between the two barriers of a declaration has no words, and no arrays.
void add_previous_tiles(Worker& worker, const std::string& name, size_t worker_count,
                        Tiling& tiling) {
  const std::string words_name = std::string(kTileWordsPrefix) + name;
  const size_t size = worker.find_region_size(words_name);
  if (size == 0) return;
  const std::span<TileEntry> entries = map_tile_table(worker, name, worker_count);
  tiling.previous_tiles[entries[0].tiling_number] =
      decode_tiling(entries, map_elements<uint64_t>(worker, words_name, size));
}

[[noreturn]] void reject_other_declaration() {
  throw std::invalid_argument(
      "this rank has declared another tile or halo under this name, perhaps before a restart or "
      "the snapshot of --resume; to repartition, declare a tiling with another name");
}

// The ranks pass two barriers: one for the sizes of their declarations, and one for the contents.
// Each commits the rank's part, which therefore tells a restarted rank what it has done.
std::vector<Tile> exchange_tiles(Worker& worker, const std::string& name, const Tile& tile,
                                 std::span<TileEntry> entries) {
  const size_t rank = to_index(worker.get_settings().rank);
  const std::vector<uint64_t> words = encode_tile(tile);
  if (entries[rank].word_count == 0) {
    worker.check_internal_barrier();
    const uint64_t number = worker.get_internal_barrier_count() / 2;
    if (number >= kMaxTilingCount)
      throw std::invalid_argument(fmt::format("a job has at most {} tilings", kMaxTilingCount));
    entries[rank] = {words.size(), number};
    worker.wait_internal_barrier();
  }
  if (entries[rank].word_count != words.size()) reject_other_declaration();
  size_t own_offset = 0;
  size_t word_count = 0;
  for (size_t other = 0; other < entries.size(); ++other) {
    if (entries[other].word_count == 0 ||
        entries[other].tiling_number != entries[rank].tiling_number) {
      throw std::invalid_argument(fmt::format(
          "rank {} has arrived at a barrier or declared another tiling instead; all ranks "
          "declare the same tilings, in the same order",
          other));
    }
    if (other == rank) own_offset = word_count;
    word_count += entries[other].word_count;
  }
  const std::span all_words = map_elements<uint64_t>(worker, std::string(kTileWordsPrefix) + name,
                                                     word_count * sizeof(uint64_t));
  const std::span own_words = all_words.subspan(own_offset, words.size());
  if (own_words[0] == 0) {
    worker.check_internal_barrier();
    std::ranges::copy(words, own_words.begin());
    worker.wait_internal_barrier();
  }
  if (!std::ranges::equal(words, own_words)) reject_other_declaration();
  return decode_tiling(entries, all_words);
}

}  // namespace

TileDeclaration parse_tile_declaration(size_t dimension_count, const tdm_tile_dimension* dimensions,
                                       unsigned flags) {
  constexpr unsigned kKnownFlags = TDM_FORTRAN_ORDER | TDM_COMPACT | TDM_ALLOW_INVALID_OPERATIONS |
                                   TDM_CHECK_ALL_ACCESSES | TDM_RESERVE_HALO;
  if ((flags & ~kKnownFlags) != 0)
    throw std::invalid_argument(fmt::format("flags {:#x} has bits of no tdm_tiling_flag", flags));
  if (dimension_count == 0 || dimension_count > kMaxTilingDimensionCount) {
    throw std::invalid_argument(fmt::format("dimension_count {} is not from 1 to {}",
                                            dimension_count, kMaxTilingDimensionCount));
  }
  if (dimensions == nullptr) throw std::invalid_argument("dimensions is NULL");
  TileDeclaration declaration;
  declaration.tile.is_fortran_order = (flags & TDM_FORTRAN_ORDER) != 0;
  declaration.allows_invalid_operations = (flags & TDM_ALLOW_INVALID_OPERATIONS) != 0;
  declaration.checks_all_accesses = (flags & TDM_CHECK_ALL_ACCESSES) != 0;
  for (size_t count = 0; count < dimension_count; ++count) {
    const size_t number = declaration.tile.is_fortran_order ? dimension_count - 1 - count : count;
    try {
      add_dimension(declaration, dimensions[number], flags);
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("dimensions[{}]: {}", number, error.what()));
    }
  }
  return declaration;
}

Tiling exchange_declarations(Worker& worker, const std::string& name, TileDeclaration declaration) {
  const WorkerSettings& settings = worker.get_settings();
  Tiling tiling{name, 0, to_index(settings.rank), std::move(declaration)};
  size_t version = 0;
  for (size_t count = find_worker_count(worker, name, 0); count != 0; ++version) {
    const size_t next_count = find_worker_count(worker, name, version + 1);
    if (count == settings.worker_count && next_count == 0) break;
    add_previous_tiles(worker, get_version_name(name, version), count, tiling);
    count = next_count;
  }
  const std::string version_name = get_version_name(name, version);
  if (kTileTablePrefix.size() + version_name.size() > kMaxRegionNameSize)
    throw std::invalid_argument("name is too long for a resume with another worker count");
  const std::span<TileEntry> entries = map_tile_table(worker, version_name, settings.worker_count);
  tiling.tiles = exchange_tiles(worker, version_name, tiling.get_tile(), entries);
  tiling.number = entries[tiling.rank].tiling_number;
  return tiling;
}

CellSet parse_slices(const Tile& tile, const tdm_slice* slices) {
  CellSet cells;
  for (const size_t extent : tile.extents) {
    const size_t number =
        tile.is_fortran_order ? tile.extents.size() - 1 - cells.size() : cells.size();
    const auto [begin, end, step] = slices == nullptr ? tdm_slice{0, extent, 1} : slices[number];
    if (begin > end || end > extent || step == 0) {
      throw std::invalid_argument(
          fmt::format("slices[{}] has begin {}, end {} and step {}, but needs a range within the "
                      "extent {} and a positive step",
                      number, begin, end, step, extent));
    }
    const size_t count = step == 1 ? end - begin : 1;
    IndexSet& indices = cells.emplace_back();
    for (size_t index = begin; index < end; index += std::min(count * step, extent))
      indices.push_back({index, index + count});
  }
  return cells;
}

}  // namespace tidemark
