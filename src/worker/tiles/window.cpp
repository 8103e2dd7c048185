#include "worker/tiles/window.h"

#include <fmt/format.h>

#include <cstring>

#include "worker/tiles/poison.h"

namespace tidemark {

std::string Window::describe_byte(size_t offset) const {
  if (offset < layout_.get_array_offset())
    return fmt::format("a byte before the stored cells of tiled array \"{}\"", array_.name);
  offset -= layout_.get_array_offset();
  const auto indices = layout_.get_placement().find_cell(offset / array_.element.size_bytes);
  return fmt::format("{} of tiled array \"{}\"",
                     indices ? layout_.get_tiling().get_tile().describe_cell(*indices)
                             : fmt::format("byte {}, beyond the stored cells,", offset),
                     array_.name);
}

void Window::check_access(IndexRange bytes, bool is_write) const {
  const std::optional<size_t> offset = layout_.find_undeclared_byte(bytes);
  if (!offset) return;
  throw std::invalid_argument(
      fmt::format("the program {} {}, which is outside this rank's tile and halo",
                  is_write ? "writes" : "reads", describe_byte(*offset)));
}

size_t Window::get_number_size() const {
  return array_.element.size_bytes / (array_.element.kind == ElementKind::complex ? 2 : 1);
}

StoredArray Window::get_stored_array() const {
  return {layout_.get_tiling().tiles, layout_.get_storage(), array_.region,
          array_.element.size_bytes};
}

bool Window::is_page_written(size_t region_offset) const {
  return get_stored_array().is_page_written(layout_.get_tiling().rank, region_offset);
}

void Window::create_memory(WindowFile& file) {
  const PageRange extents =
      chunks_.size() == 0
          ? PageRange{0, kPagesPerExtent}
          : PageRange{chunks_[0].get_hull().begin, chunks_[chunks_.size() - 1].get_hull().end};
  memory_ = std::make_unique<WindowMemory>(file, array_.address - get_shift_size(), extents,
                                           layout_.get_halo_size());
}

void Window::abandon_memory() {
  if (memory_ != nullptr) memory_->abandon_mappings();
  memory_.reset();
  was_accessed_ = false;
  std::ranges::fill(states_, ChunkState{});
}

// A fault for each page and a later collapse cost several times as much. A chunk is probably used
// entirely if its predecessor is.
void Window::preallocate_chunk(size_t index) {
  if (index == 0 || !states_[index - 1].is_filled) return;
  const PageRange hull = chunks_[index].get_hull();
  const PageRange previous_pages = chunks_[index - 1].pages.back();
  if (chunks_[index].pages.front().size() == hull.size() && previous_pages.end == hull.begin &&
      !memory_->has_zero_page(previous_pages, states_[index - 1].mapped_access)) {
    memory_->allocate_extents(hull);
  }
}

// Pages without poison, halo cells or written cells stay holes, so dry land needs no memory.
void Window::fill_chunk(const Chunk& chunk) const {
  std::byte* const window = get_alias();
  for (const IndexRange& bytes : chunk.undeclared_bytes) {
    fill_poison({window + bytes.begin, bytes.size()}, get_number_size(),
                array_.location + bytes.begin);
  }
  for (const ByteRun& run : chunk.tile_runs) {
    split_by_region_page(run, [&](ByteRun part) {
      if (!is_page_written(part.region_offset)) return;
      std::memcpy(window + part.window_offset, array_.region + part.region_offset, part.size);
    });
  }
}

// Reads the pages that fill_chunk() would, because a replay from the last checkpoint calls that
// instead, and finds only the pages that this process has read.
void Window::read_tile_pages(const Chunk& chunk) const {
  const volatile std::byte* const region = array_.region;
  for (const ByteRun& run : chunk.tile_runs) {
    split_by_region_page(run, [&](ByteRun part) {
      if (is_page_written(part.region_offset)) std::ignore = std::byte{region[part.region_offset]};
    });
  }
}

// An edge may already have a neighbour's later commit, in any of its pages, if the program does not
// read the halo in this interval. So each opening compares it all, and no version. For the same
// reason, the edges are no twin of the halo.
void Window::unpack_halo(const Chunk& chunk, bool is_twin_valid) const {
  std::byte* const window = get_alias();
  std::byte* twin = memory_->get_twin() + chunk.halo_offset;
  constexpr ptrdiff_t kPrefetchDistance = 24;
  for (const ByteRun& run : chunk.import_runs) {
    const std::byte* const edge = array_.region + run.region_offset;
    // The twin is dense, whereas each row of a strip is a cache miss in the window.
    if (!is_twin_valid || !are_bytes_equal(twin, edge, run.size)) {
      if (&chunk.import_runs.back() - &run >= kPrefetchDistance)
        __builtin_prefetch(window + (&run)[kPrefetchDistance].window_offset, 1);
      copy_bytes(twin, edge, run.size);
      copy_bytes(window + run.window_offset, twin, run.size);
    }
    twin += run.size;
  }
}

size_t Window::open_chunk(size_t index, bool is_write, uint64_t checkpoint_count) {
  const Chunk& chunk = chunks_[index];
  ChunkState& state = states_[index];
  if (state.access == Access::none) {
    const bool was_filled = std::exchange(state.is_filled, true);
    if (!was_filled) {
      preallocate_chunk(index);
      fill_chunk(chunk);
      state.is_movable = memory_->guard_gaps(chunk.get_hull(), chunk.pages);
    } else if (state.checkpoint_count != checkpoint_count) {
      read_tile_pages(chunk);
    }
    state.checkpoint_count = checkpoint_count;
    state.opening_count = std::min(state.opening_count + 1, kFrequentOpeningCount);
    unpack_halo(chunk, was_filled);
    state.access = Access::read;
    open_chunks_.push_back(index);
  }
  if (is_write) state.access = Access::write;
  return map_chunk(index, state.access);
}

size_t Window::map_chunk(size_t index, Access access) {
  const Chunk& chunk = chunks_[index];
  const Access old_access = std::exchange(states_[index].mapped_access, access);
  if (access == old_access) return 0;
  if (states_[index].is_movable) {
    memory_->move_pages(chunk.get_hull(), old_access, access);
    return 3;
  }
  if (access == Access::none) {
    memory_->protect_pages(chunk.get_hull(), access);
    return 0;
  }
  for (const PageRange& pages : chunk.pages) memory_->protect_pages(pages, access);
  return 2 * chunk.pages.size();
}

std::vector<bool> Window::list_written_chunks() const {
  std::vector<bool> written_chunks(states_.size());
  for (const size_t index : open_chunks_)
    written_chunks[index] = states_[index].access == Access::write;
  return written_chunks;
}

// Packing those chunks instead would store the transient values of other threads in the region.
void Window::gather_cells(const CellSet& cells, const Placement& placement, std::byte* buffer,
                          const std::vector<bool>& written_chunks) const {
  get_stored_array().gather_cells(cells, placement, buffer);
  const CellSet own_cells = intersect_cells(cells, layout_.get_tiling().get_tile().owned_cells);
  if (count_cells(own_cells) == 0 ||
      std::find(written_chunks.begin(), written_chunks.end(), true) == written_chunks.end()) {
    return;
  }
  const std::byte* const window = memory_->get_read_only_alias() + get_shift_size();
  const auto copy_page_part = [&](size_t offset, std::byte* target, size_t size) {
    if (!written_chunks[chunks_.find_chunk(offset).value()]) return;
    if (const auto poison_offset =
            copy_numbers({window + offset, size}, get_number_size(), target, nullptr)) {
      offset += *poison_offset;
      throw PoisonError(describe_byte(offset),
                        find_poison_location({window + offset, get_number_size()}));
    }
  };
  const size_t element_size = array_.element.size_bytes;
  for_each_cell_run(own_cells, layout_.get_placement(), placement, [&](const CellRun& run) {
    size_t offset = layout_.get_array_offset() + run.source_offset * element_size;
    std::byte* target = buffer + run.target_offset * element_size;
    for (const size_t end = offset + run.count * element_size; offset < end;) {
      const size_t size = std::min(end - offset, kPageSize - offset % kPageSize);
      copy_page_part(offset, target, size);
      offset += size;
      target += size;
    }
  });
}

void Window::evict_chunks() {
  for (size_t index = 0; index < states_.size(); ++index) {
    ChunkState& state = states_[index];
    if (!state.is_filled || state.access == Access::write ||
        state.opening_count == kFrequentOpeningCount) {
      continue;
    }
    map_chunk(index, Access::none);
    memory_->free_pages(chunks_[index].get_hull());
    state = {.opening_count = state.opening_count};
  }
  std::erase_if(open_chunks_, [&](size_t index) { return !states_[index].is_filled; });
}

void Window::revoke_access() {
  for (const size_t index : open_chunks_) map_chunk(index, Access::none);
}

void Window::find_data_pages() {
  for (const size_t index : open_chunks_) {
    for (const PageRange& pages : chunks_[index].pages) memory_->find_data_pages(pages);
  }
}

void Window::check_foreign_cells(const WindowSlice& slice) const {
  const auto reject_write = [&](size_t offset, const char* area) {
    throw std::invalid_argument(
        fmt::format("the program has written {}, which is {}", describe_byte(offset), area));
  };
  const std::byte* const window = get_alias();
  const std::byte* twin = memory_->get_twin() + slice.halo_offset;
  for (const ByteRun& run : slice.import_runs) {
    const std::byte* const cells = window + run.window_offset;
    if (!are_bytes_equal(cells, twin, run.size)) {
      reject_write(std::mismatch(cells, cells + run.size, twin).first - window,
                   "in this rank's halo and not in its tile");
    }
    twin += run.size;
  }
  if (const std::optional<size_t> offset = find_overwritten_poison(
          window, slice.undeclared_bytes, get_number_size(), array_.location)) {
    reject_write(*offset, "outside this rank's tile and halo");
  }
}

// Equal bytes stay unwritten, as those of the tile do.
void Window::pack_edges(const WindowSlice& slice) const {
  const std::byte* const window = get_alias();
  for (const ByteRun& run : slice.export_runs) {
    std::byte* const target = array_.region + run.region_offset;
    if (!are_bytes_equal(target, window + run.window_offset, run.size))
      copy_bytes(target, window + run.window_offset, run.size);
  }
}

void Window::pack_chunk(size_t index, const PageWriter& write_pages) {
  if (index >= states_.size() || states_[index].access != Access::write) return;
  // The commit would not find a larger array in the cache anyway.
  constexpr size_t kMaxCachedChunkCount = 2;
  const StoredArray stored_array = get_stored_array();
  WindowSlice rest = chunks_[index];
  TilePacker packer({stored_array, layout_.get_tiling().rank, *memory_, get_shift_size(),
                     get_number_size(), states_.size() > kMaxCachedChunkCount},
                    rest.tile_runs, write_pages);
  do {
    if (const std::optional<size_t> offset = packer.pack_batch()) {
      throw PoisonError(describe_byte(*offset),
                        find_poison_location({get_alias() + *offset, get_number_size()}));
    }
    // The batch has brought most of this slice into the cache.
    const WindowSlice slice =
        rest.take_before(packer.is_finished() ? SIZE_MAX : packer.get_next_offset());
    check_foreign_cells(slice);
    pack_edges(slice);
  } while (!packer.is_finished());
}

void Window::close_chunks() {
  for (const size_t index : open_chunks_) states_[index].access = Access::none;
  open_chunks_.clear();
}

}  // namespace tidemark
