// A *window* is a rank's private memory for a tiled array, with the program's own indexing. The
// first access to a chunk *opens* it, which unpacks its cells from the region. Each synchronization
// call *closes* all chunks, and packs the written ones. See journal/decisions/tiled-arrays.md.
#pragma once

#include <memory>

#include "worker/tiles/chunk_table.h"
#include "worker/tiles/tile_packer.h"

namespace tidemark {

// The program has stored poison in its tile.
struct PoisonError : std::invalid_argument {
  PoisonError(const std::string& cell, std::optional<size_t> location)
      : std::invalid_argument(cell), location(location) {}
  // See find_poison_location().
  std::optional<size_t> location;
};

// The const functions are thread-safe. The functions access the region, and so cause page faults.
// They throw std::invalid_argument for a wrong declaration, and std::system_error.
class Window {
 public:
  struct Array {
    std::string name;
    ElementType element;
    std::byte* region = nullptr;
    // The start of the window, to which all offsets refer.
    std::byte* address = nullptr;
    // The offset of `address` in the area of all windows.
    size_t location = 0;
    // The window's memory starts this many pages before `address`; see kMaxShiftPageCount.
    size_t shift_page_count = 0;
  };

  // `layout` must outlive the window.
  Window(Array array, const WindowLayout& layout)
      : array_(std::move(array)),
        layout_(layout),
        chunks_(layout, array_.shift_page_count),
        states_(chunks_.size()) {}

  const Array& get_array() const { return array_; }
  const WindowLayout& get_layout() const { return layout_; }
  const ChunkTable& get_chunks() const { return chunks_; }
  // The address of the first stored cell, which the program gets.
  std::byte* get_first_cell() const { return array_.address + layout_.get_array_offset(); }
  // Throws unless `bytes` are in the tile or the halo.
  void check_access(IndexRange bytes, bool is_write) const;
  // For example `cell [3, 5] of tiled array "depth"`.
  std::string describe_byte(size_t offset) const;
  StoredArray get_stored_array() const;

  bool has_memory() const { return memory_ != nullptr; }
  // Requires !has_memory(). `file` must outlive that memory.
  void create_memory(WindowFile& file);
  // For a restored process. The window must be closed.
  void abandon_memory();
  // Returns whether this is the first call in this process.
  bool record_access() { return !std::exchange(was_accessed_, true); }

  // Lets the program access the chunk `index`, and returns the number of new kernel mappings.
  // `checkpoint_count` is that of the worker. Requires create_memory() before.
  size_t open_chunk(size_t index, bool is_write, uint64_t checkpoint_count);
  bool is_open() const { return !open_chunks_.empty(); }
  bool is_chunk_filled(size_t index) const { return states_[index].is_filled; }
  // Has a flag for each chunk that is open for writing. Such a chunk stays open until
  // close_chunks().
  std::vector<bool> list_written_chunks() const;
  // Like StoredArray::gather_cells(), with the rank's unpacked writes in `written_chunks`. Other
  // threads may be writing other cells. Throws PoisonError.
  void gather_cells(const CellSet& cells, const Placement& placement, std::byte* buffer,
                    const std::vector<bool>& written_chunks) const;
  // Frees the memory of the chunks that are neither open for writing nor frequently opened.
  void evict_chunks();
  // Makes the open chunks fault again, which joins their kernel mappings.
  void revoke_access();

  // These three close the window, in this order, after revoke_access(). The first is needed only if
  // the file has unknown data. The second does nothing for an unwritten or absent chunk.
  void find_data_pages();
  void pack_chunk(size_t index, const PageWriter& write_pages);
  void close_chunks();

 private:
  using Access = WindowAccess;

  // A chunk that every step uses is evicted only in the first steps.
  static constexpr unsigned kFrequentOpeningCount = 4;

  struct ChunkState {
    Access access = Access::none;
    // What the kernel allows, which is less after revoke_access().
    Access mapped_access = Access::none;
    bool is_filled = false;
    // The aliases have no accessible page in its hull but its own.
    bool is_movable = false;
    // The worker's count when the chunk was last opened.
    uint64_t checkpoint_count = 0;
    // At most kFrequentOpeningCount.
    unsigned opening_count = 0;
  };

  size_t get_number_size() const;
  size_t get_shift_size() const { return array_.shift_page_count * kPageSize; }
  // The start of the window in the writable alias.
  std::byte* get_alias() const { return memory_->get_alias() + get_shift_size(); }
  // `region_offset` is in the rank's tile.
  bool is_page_written(size_t region_offset) const;

  // Returns the number of new kernel mappings, at most.
  size_t map_chunk(size_t index, Access access);
  void preallocate_chunk(size_t index);
  void fill_chunk(const Chunk& chunk) const;
  void read_tile_pages(const Chunk& chunk) const;
  // Makes both the halo and its twin equal to the edges.
  void unpack_halo(const Chunk& chunk, bool is_twin_valid) const;
  void check_foreign_cells(const WindowSlice& slice) const;
  void pack_edges(const WindowSlice& slice) const;

  const Array array_;
  const WindowLayout& layout_;
  const ChunkTable chunks_;
  std::unique_ptr<WindowMemory> memory_;
  std::vector<ChunkState> states_;
  std::vector<size_t> open_chunks_;
  bool was_accessed_ = false;
};

}  // namespace tidemark
