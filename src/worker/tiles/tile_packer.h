// Copies the changed cells of a tile from its window to its region, in batches of that region's
// pages.
#pragma once

#include "worker/paging/direct_writer.h"
#include "worker/tiles/stored_array.h"
#include "worker/tiles/window_memory.h"

namespace tidemark {

// See Worker::write_pages().
using PageWriter = std::function<void(std::span<DirectWrite>, const StoreFunction&)>;

// Its writes to the region depend only on the cells' values, as a replay requires.
class TilePacker {
 public:
  struct Source {
    const StoredArray& stored_array;
    size_t rank;
    // It knows the holes among the pages of the runs.
    const WindowMemory& memory;
    // The offset of the window in `memory`.
    size_t shift_size;
    size_t number_size;
    bool bypasses_cache;
  };

  // The arguments must outlive the packer.
  TilePacker(const Source& source, std::span<const ByteRun> runs, const PageWriter& write_pages)
      : source_(source), runs_(runs), write_pages_(write_pages) {}

  bool is_finished() const { return runs_.empty(); }
  // The window offset of the next byte to pack. Requires !is_finished().
  size_t get_next_offset() const { return runs_.front().window_offset + run_offset_; }
  // Packs as much as stays in the cache. Returns the window offset of a number that is poison.
  std::optional<size_t> pack_batch();

 private:
  // Parts of runs that are consecutive in one page of the region.
  struct Piece {
    // In `parts_`.
    IndexRange parts;
    size_t region_offset = 0;
    size_t size = 0;
  };

  const std::byte* get_window() const { return source_.memory.get_alias() + source_.shift_size; }
  std::span<const ByteRun> get_parts(const Piece& piece) const {
    return std::span(parts_).subspan(piece.parts.begin, piece.parts.size());
  }
  Piece take_piece();
  bool has_changed(const Piece& piece) const;
  std::span<const std::byte> gather_cells(const Piece& piece);
  std::optional<size_t> store_pieces(std::span<DirectWrite> writes);

  const Source source_;
  // The remaining runs, and the bytes of the first one that have been taken.
  std::span<const ByteRun> runs_;
  size_t run_offset_ = 0;
  const PageWriter& write_pages_;
  // These three describe the current batch.
  std::vector<ByteRun> parts_;
  std::vector<Piece> pieces_;
  std::vector<DirectWrite> writes_;
  alignas(64) std::array<std::byte, kPageSize> buffer_{};
};

}  // namespace tidemark
