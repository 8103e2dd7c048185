#include "worker/tiles/stored_array.h"

#include <climits>
#include <cstring>

#include "worker/memory/twin_store.h"

namespace tidemark {

std::span<const std::byte> StoredArray::get_tile(size_t rank) const {
  return {region + storage.get_tile_offset(rank),
          count_cells(tiles[rank].owned_cells) * element_size};
}

std::vector<std::span<const std::byte>> StoredArray::list_small_parts(size_t rank) const {
  std::vector<std::span<const std::byte>> parts{{region + storage.get_page_mask_offset(rank), 1}};
  for (const TileStorage::Edge& edge : storage.get_edges()) {
    if (edge.writer == rank || edge.reader == rank)
      parts.emplace_back(region + edge.offset_bytes, edge.size_bytes);
  }
  return parts;
}

bool StoredArray::is_page_written(size_t rank, size_t region_offset) const {
  const size_t page = (region_offset - storage.get_tile_offset(rank)) / kPageSize;
  const std::byte bits = region[storage.get_page_mask_offset(rank) + page / CHAR_BIT];
  return (bits >> page % CHAR_BIT & std::byte{1}) != std::byte{0};
}

void StoredArray::mark_page_written(size_t rank, size_t region_offset) const {
  const size_t page = (region_offset - storage.get_tile_offset(rank)) / kPageSize;
  region[storage.get_page_mask_offset(rank) + page / CHAR_BIT] |= std::byte{1} << page % CHAR_BIT;
}

template <class Visitor>
void StoredArray::visit_cells(const CellSet& cells, const Placement& placement,
                              Visitor&& visit) const {
  for_each_tile_run(tiles, cells, placement, [&](size_t rank, const CellRun& run) {
    const size_t offset = storage.get_tile_offset(rank) + run.source_offset * element_size;
    const ByteRun bytes{run.target_offset * element_size, offset, run.count * element_size};
    split_by_region_page(bytes, [&](ByteRun part) {
      const bool is_written = is_page_written(rank, part.region_offset);
      visit(part.window_offset,
            std::span(is_written ? region + part.region_offset : kZeroPage.data(), part.size));
    });
  });
}

bool StoredArray::are_all_owned(const CellSet& cells) const {
  size_t count = 0;
  for (const Tile& tile : tiles) count += count_cells(intersect_cells(tile.owned_cells, cells));
  return count == count_cells(cells);
}

void StoredArray::gather_cells(const CellSet& cells, const Placement& placement,
                               std::byte* buffer) const {
  visit_cells(cells, placement, [&](size_t offset, std::span<const std::byte> bytes) {
    std::memcpy(buffer + offset, bytes.data(), bytes.size());
  });
}

void StoredArray::fill_tile(size_t rank, const StoredArray& source) const {
  const CellSet& cells = tiles[rank].owned_cells;
  source.visit_cells(cells, Placement(cells), [&](size_t offset, std::span<const std::byte> bytes) {
    if (std::memcmp(bytes.data(), kZeroPage.data(), bytes.size()) == 0) return;
    offset += storage.get_tile_offset(rank);
    std::memcpy(region + offset, bytes.data(), bytes.size());
    mark_page_written(rank, offset);
    mark_page_written(rank, offset + bytes.size() - 1);
  });
  for (const TileStorage::Edge& edge : storage.get_edges()) {
    if (edge.writer != rank) continue;
    const CellSet edge_cells = intersect_cells(cells, tiles[edge.reader].readable_cells);
    source.gather_cells(edge_cells, Placement(edge_cells), region + edge.offset_bytes);
  }
}

}  // namespace tidemark
