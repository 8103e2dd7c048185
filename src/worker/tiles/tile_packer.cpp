#include "worker/tiles/tile_packer.h"

#include <algorithm>
#include <cstring>

#include "worker/tiles/poison.h"

namespace tidemark {
namespace {

// With the undeclared bytes between its rows, such a slice still fits a second-level cache.
constexpr size_t kSliceSize = 8 * kPageSize;

}  // namespace

bool TilePacker::are_parts_zero() const {
  return std::ranges::all_of(parts_, [&](const ByteRun& part) {
    return tile_.memory.is_zero(tile_.shift_size + part.window_offset, part.size);
  });
}

std::span<const std::byte> TilePacker::gather_parts() {
  const std::byte* const window = get_window();
  if (parts_.size() == 1) return {window + parts_.front().window_offset, parts_.front().size};
  size_t size = 0;
  for (const ByteRun& part : parts_) {
    copy_bytes(buffer_.data() + size, window + part.window_offset, part.size);
    size += part.size;
  }
  return {buffer_.data(), size};
}

std::optional<size_t> TilePacker::pack_parts(const std::byte* next_cells) {
  const size_t region_offset = parts_.front().region_offset;
  std::byte* const target = tile_.stored_array.region + region_offset;
  const bool was_written = tile_.stored_array.is_page_written(tile_.rank, region_offset);
  if (!was_written) {
    if (are_parts_zero()) return std::nullopt;
    tile_.stored_array.mark_page_written(tile_.rank, region_offset);
  }
  const std::span cells = gather_parts();
  const bool is_whole_page = cells.size() == kPageSize;
  if (is_whole_page) __builtin_prefetch(target + kPageSize);
  // Equal bytes stay unwritten, so that a page without changes needs neither a fault nor a diff.
  if (!was_written || !are_bytes_equal(cells.data(), target, cells.size())) {
    if (std::optional<size_t> offset =
            copy_numbers(cells, tile_.number_size, target,
                         is_whole_page && tile_.bypasses_cache ? next_cells : nullptr)) {
      auto part = parts_.begin();
      for (; *offset >= part->size; ++part) *offset -= part->size;
      return part->window_offset + *offset;
    }
  }
  if (is_whole_page && hashes_ != nullptr) hashes_->push_back({target, hash_page(cells.data())});
  return std::nullopt;
}

std::optional<size_t> TilePacker::pack_runs(std::span<const ByteRun> runs,
                                            const ProgressHandler& handle_progress) {
  size_t run_offset = 0;
  size_t slice_size = 0;
  std::optional<size_t> poison_offset;
  while (!runs.empty() && !poison_offset) {
    const size_t region_offset = runs.front().region_offset + run_offset;
    const size_t page_end = region_offset - region_offset % kPageSize + kPageSize;
    size_t end = region_offset;
    for (parts_.clear();
         !runs.empty() && end != page_end && runs.front().region_offset + run_offset == end;) {
      const ByteRun& run = runs.front();
      const size_t size = std::min(run.size - run_offset, page_end - end);
      parts_.push_back({run.window_offset + run_offset, end, size});
      end += size;
      run_offset += size;
      if (run_offset != run.size) break;
      runs = runs.subspan(1);
      run_offset = 0;
    }
    const size_t next_offset = runs.empty() ? 0 : runs.front().window_offset + run_offset;
    poison_offset = pack_parts(get_window() + next_offset);
    slice_size += end - region_offset;
    if (slice_size < kSliceSize || poison_offset) continue;
    handle_progress(next_offset);
    slice_size = 0;
  }
  finish_copies();
  return poison_offset;
}

}  // namespace tidemark
