#include "cli/commands/snapshot_regions.h"

#include <algorithm>
#include <cstring>

namespace tidemark {
namespace {

// A tiled array is assembled in parts of at most this many cells.
constexpr size_t kMaxPartCellCount = size_t{4} << 20;

// Keeps the last block, because consecutive rows of a tile share it.
class BlockCache {
 public:
  BlockCache(const Generation& generation, const Region& region)
      : generation_(generation), first_block_(to_index(region.first_block)) {}

  void copy_bytes(uint64_t begin, uint64_t end, const ByteSink& append_bytes) {
    while (begin < end) {
      const BlockId block{static_cast<uint32_t>(first_block_ + begin / kBlockSize)};
      if (std::exchange(block_, block) != block) {
        bytes_.assign(kBlockSize, std::byte{0});
        generation_.read_pages({block, kAllPages}, bytes_.data());
      }
      const uint64_t size = std::min(end - begin, kBlockSize - begin % kBlockSize);
      append_bytes(std::span(bytes_).subspan(begin % kBlockSize, size));
      begin += size;
    }
  }

  void read_bytes(uint64_t offset, std::span<std::byte> target) {
    copy_bytes(offset, offset + target.size(), [&](std::span<const std::byte> bytes) {
      std::memcpy(target.data(), bytes.data(), bytes.size());
      target = target.subspan(bytes.size());
    });
  }

 private:
  const Generation& generation_;
  uint32_t first_block_;
  std::optional<BlockId> block_;
  std::vector<std::byte> bytes_;
};

template <class Element>
std::vector<Element> read_elements(const Generation& generation, const Region& region) {
  std::vector<Element> elements(region.size / sizeof(Element));
  BlockCache(generation, region).read_bytes(0, std::as_writable_bytes(std::span(elements)));
  return elements;
}

// Returns no tiles unless the snapshot has the complete tiling `number`.
std::vector<Tile> find_tiles(const Generation& generation, uint64_t number) {
  const std::vector<Region>& regions = generation.get_manifest().header.regions;
  for (const Region& table : regions) {
    if (!table.name.starts_with(kTileTablePrefix)) continue;
    const auto entries = read_elements<TileEntry>(generation, table);
    const auto words = std::ranges::find(
        regions, std::string(kTileWordsPrefix) + table.name.substr(kTileTablePrefix.size()),
        &Region::name);
    if (entries.empty() || entries[0].word_count == 0 || entries[0].tiling_number != number ||
        words == regions.end()) {
      continue;
    }
    const auto contents = read_elements<uint64_t>(generation, *words);
    if (!contents.empty() && contents[0] != 0) return decode_tiling(entries, contents);
  }
  return {};
}

// Returns the box of consecutive cells that starts at or shortly before the cell `offset`, and
// stores its first cell there.
CellSet select_part(std::span<const size_t> extents, size_t cell_count, size_t& offset) {
  CellSet cells;
  size_t stride = cell_count;
  for (const size_t extent : extents) {
    stride /= extent;
    const size_t index = offset / stride % extent;
    const size_t count = std::clamp<size_t>(kMaxPartCellCount / stride, 1, extent - index);
    cells.push_back({{index, index + count}});
    if (stride > kMaxPartCellCount) continue;
    offset -= offset % stride;
    while (cells.size() < extents.size()) cells.push_back({{0, extents[cells.size()]}});
    break;
  }
  return cells;
}

}  // namespace

RegionReader::RegionReader(const Generation& generation, const Region& region)
    : generation_(generation), region_(region) {
  const std::optional<TiledArrayIdentity> identity = decode_array_identity(region.size);
  if (!identity || region.array_type) return;
  std::vector<Tile> tiles = find_tiles(generation, identity->tiling_number);
  if (tiles.empty()) return;
  TileStorage storage(tiles, identity->element.size_bytes);
  if (storage.get_region_size(*identity) != region.size) return;
  const Tile& tile = tiles.front();
  ArrayType type{
      identity->element, {tile.extents.begin(), tile.extents.end()}, tile.is_fortran_order};
  if (type.is_fortran_order) std::ranges::reverse(type.shape);
  region_.size = compute_array_size(type).value();
  region_.array_type = std::move(type);
  tiles_ = std::move(tiles);
  storage_ = std::move(storage);
}

void RegionReader::copy_bytes(uint64_t begin, uint64_t end, const ByteSink& append_bytes) const {
  if (storage_) return copy_tiled_bytes(begin, end, append_bytes);
  BlockCache(generation_, region_).copy_bytes(begin, end, append_bytes);
}

void RegionReader::copy_tiled_bytes(uint64_t begin, uint64_t end,
                                    const ByteSink& append_bytes) const {
  const size_t element_size = region_.array_type->element.size_bytes;
  BlockCache cache(generation_, region_);
  std::vector<std::byte> buffer;
  while (begin < end) {
    size_t first_cell = begin / element_size;
    const CellSet cells = select_part(tiles_[0].extents, region_.size / element_size, first_cell);
    buffer.resize(count_cells(cells) * element_size);
    fill_unowned_cells(buffer.data(), buffer.size());
    for_each_tile_run(tiles_, cells, Placement(cells), [&](size_t rank, const CellRun& run) {
      cache.read_bytes(
          storage_->get_tile_offset(rank) + run.source_offset * element_size,
          std::span(buffer).subspan(run.target_offset * element_size, run.count * element_size));
    });
    const std::span bytes = std::span(buffer).subspan(begin - first_cell * element_size);
    const size_t size = std::min(bytes.size(), end - begin);
    append_bytes(bytes.first(size));
    begin += size;
  }
}

}  // namespace tidemark
