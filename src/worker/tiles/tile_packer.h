// Copies the changed cells of a tile from its window to its region, one page of that at a time.
#pragma once

#include <functional>

#include "worker/memory/known_hashes.h"
#include "worker/tiles/stored_array.h"
#include "worker/tiles/window_memory.h"

namespace tidemark {

// Its writes to the region depend only on the cells' values, as a replay requires.
class TilePacker {
 public:
  struct Tile {
    const StoredArray& stored_array;
    size_t rank;
    // It knows the holes among the pages of the runs.
    const WindowMemory& memory;
    // The offset of the window in `memory`.
    size_t shift_size;
    size_t number_size;
    bool bypasses_cache;
  };
  // Gets the window offset up to which the runs are packed.
  using ProgressHandler = std::function<void(size_t)>;

  // Unless `hashes` is null, it gets those of the written pages that consecutive runs fill.
  TilePacker(const Tile& tile, std::vector<KnownHash>* hashes) : tile_(tile), hashes_(hashes) {}

  // Stops at the first number that is poison, and returns its window offset. Calls
  // `handle_progress` while the packed part of the window is still in the cache.
  std::optional<size_t> pack_runs(std::span<const ByteRun> runs,
                                  const ProgressHandler& handle_progress);

 private:
  const std::byte* get_window() const { return tile_.memory.get_alias() + tile_.shift_size; }
  // These work on `parts_`.
  bool are_parts_zero() const;
  std::span<const std::byte> gather_parts();
  std::optional<size_t> pack_parts(const std::byte* next_cells);

  const Tile tile_;
  std::vector<KnownHash>* hashes_;
  // They are consecutive in one page of the region.
  std::vector<ByteRun> parts_;
  alignas(64) std::array<std::byte, kPageSize> buffer_;
};

}  // namespace tidemark
