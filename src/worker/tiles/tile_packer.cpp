#include "worker/tiles/tile_packer.h"

#include <algorithm>

#include "worker/tiles/poison.h"

namespace tidemark {
namespace {

// With the undeclared bytes between its rows, such a batch still fits a second-level cache.
constexpr size_t kBatchSize = 32 * kPageSize;
// Only this limits the pieces in unwritten pages, most of which are holes.
constexpr size_t kMaxBatchPartCount = 256;

}  // namespace

TilePacker::Piece TilePacker::take_piece() {
  Piece piece{{parts_.size(), parts_.size()}, runs_.front().region_offset + run_offset_};
  const size_t max_size = kPageSize - piece.region_offset % kPageSize;
  do {
    const ByteRun& run = runs_.front();
    const size_t size = std::min(run.size - run_offset_, max_size - piece.size);
    parts_.push_back({get_next_offset(), piece.region_offset + piece.size, size});
    piece.size += size;
    run_offset_ += size;
    if (run_offset_ != run.size) break;
    runs_ = runs_.subspan(1);
    run_offset_ = 0;
  } while (piece.size != max_size && !runs_.empty() &&
           runs_.front().region_offset == piece.region_offset + piece.size);
  piece.parts.end = parts_.size();
  return piece;
}

bool TilePacker::has_changed(const Piece& piece) const {
  const StoredArray& array = source_.stored_array;
  const std::byte* const window = get_window();
  if (array.is_page_written(source_.rank, piece.region_offset)) {
    return !std::ranges::all_of(get_parts(piece), [&](const ByteRun& part) {
      return are_bytes_equal(window + part.window_offset, array.region + part.region_offset,
                             part.size);
    });
  }
  return !std::ranges::all_of(get_parts(piece), [&](const ByteRun& part) {
    return source_.memory.is_zero(source_.shift_size + part.window_offset, part.size);
  });
}

std::span<const std::byte> TilePacker::gather_cells(const Piece& piece) {
  const std::byte* const window = get_window();
  const std::span parts = get_parts(piece);
  if (parts.size() == 1) return {window + parts.front().window_offset, piece.size};
  for (const ByteRun& part : parts) {
    copy_bytes(&buffer_[part.region_offset - piece.region_offset], window + part.window_offset,
               part.size);
  }
  return {buffer_.data(), piece.size};
}

std::optional<size_t> TilePacker::store_pieces(std::span<DirectWrite> writes) {
  for (size_t index = 0; index < writes.size(); ++index) {
    const Piece& piece = pieces_[index];
    const size_t next_offset = index + 1 < writes.size()
                                   ? get_parts(pieces_[index + 1]).front().window_offset
                               : is_finished() ? 0
                                               : get_next_offset();
    const bool bypasses_cache = source_.bypasses_cache && piece.size == kPageSize;
    const std::span cells = gather_cells(piece);
    if (const std::optional<size_t> offset =
            copy_numbers(cells, source_.number_size, writes[index].target,
                         bypasses_cache ? get_window() + next_offset : nullptr)) {
      const size_t region_offset = piece.region_offset + *offset;
      const ByteRun& part = *std::ranges::find_if(get_parts(piece), [&](const ByteRun& other) {
        return region_offset < other.region_offset + other.size;
      });
      return part.window_offset + region_offset - part.region_offset;
    }
    if (writes[index].needs_hash) writes[index].hash = hash_page(cells.data());
  }
  return std::nullopt;
}

std::optional<size_t> TilePacker::pack_batch() {
  const StoredArray& array = source_.stored_array;
  parts_.clear();
  pieces_.clear();
  for (size_t size = 0;
       !is_finished() && size < kBatchSize && parts_.size() < kMaxBatchPartCount;) {
    const std::byte* const cells = get_window() + get_next_offset();
    const Piece& piece = pieces_.emplace_back(take_piece());
    if (!array.is_page_written(source_.rank, piece.region_offset)) continue;
    __builtin_prefetch(cells);
    __builtin_prefetch(array.region + piece.region_offset);
    size += piece.size;
  }
  // A page without changes needs neither a twin nor a diff.
  std::erase_if(pieces_, [&](const Piece& piece) { return !has_changed(piece); });
  if (pieces_.empty()) return std::nullopt;
  writes_.clear();
  for (const Piece& piece : pieces_) {
    if (!array.is_page_written(source_.rank, piece.region_offset))
      array.mark_page_written(source_.rank, piece.region_offset);
    writes_.push_back({array.region + piece.region_offset, piece.size});
  }
  std::optional<size_t> poison_offset;
  write_pages_(writes_, [&](std::span<DirectWrite> writes) {
    poison_offset = store_pieces(writes);
    finish_copies();
  });
  return poison_offset;
}

}  // namespace tidemark
