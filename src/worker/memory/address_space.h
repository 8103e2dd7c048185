// The worker's private copy of the shared address space.
#pragma once

#include <optional>
#include <vector>

#include "worker/memory/page_table.h"
#include "worker/memory/page_trap.h"

namespace tidemark {

// Maps a part of a memory file at `address`, which must be free. A forked child does not inherit
// it. Throws std::system_error.
Mapping map_file_part(int descriptor, size_t offset, size_t size, int protection,
                      std::byte* address);

// A sparse memory file that is mapped twice: for the application, with protections, and as an
// always-writable alias through which pages are filled before they become accessible. A forked
// child inherits neither mapping. Both grow with their use. The const functions are thread-safe.
class AddressSpace {
 public:
  // Throws WorkerError if the range at `base_address` is occupied.
  explicit AddressSpace(uint64_t base_address);

  // Extends the application's view, without access, up to at least `end_page`. Throws WorkerError
  // if that range is occupied, or if it exceeds a resource limit of this process or its node.
  void reserve_pages(size_t end_page);
  size_t get_reserved_page_count() const { return reserved_size_ / kPageSize; }
  // Throws WorkerError if a further `size` bytes would exceed such a limit.
  void check_growth(size_t size) const;

  int get_descriptor() const { return file_.get(); }
  std::byte* get_address(size_t page) const { return base_ + page * kPageSize; }
  // Only the aliases within one aligned kChunkSize are adjacent.
  std::byte* get_alias(size_t page) const { return alias_.get_address(page * kPageSize); }

  // Copies `source` to pages that are holes, without a fault for each.
  void fill_pages(PageRange range, const std::byte* source) const;
  // Backs `extent` with a huge page in the alias, and returns whether the kernel did (Linux 6.1).
  bool collapse_alias(PageRange extent) const;
  // Frees the kernel's page tables of the alias, which other threads may be using.
  void remap_alias() const { alias_.remap_chunks(); }

 private:
  // Only that class changes the application's view, or makes holes.
  friend class PageProtection;

  // Enters readable pages in the application's hardware page table, without a fault for each.
  void populate_pages(PageRange range) const;
  // Like collapse_alias(), also in the application's view.
  bool collapse_extent(PageRange extent) const;
  // Guard markers make pages inaccessible without splitting their mapping. Returns whether the
  // kernel has them (Linux 6.15).
  bool install_guards(PageRange range) const;
  void remove_guards(PageRange range) const;
  // Makes every access to a page of `extent` raise SIGBUS unless the page is in the application's
  // hardware page table. Returns whether the kernel allows that (Linux 5.14).
  bool trap_extent(PageRange extent) const;
  // Removes pages from that table, and keeps their contents. Returns false if some are locked.
  bool unmap_pages(PageRange range) const;
  // Enters pages of a trapped extent in that table. The kernel may remove them again at any time.
  void map_trapped_pages(PageRange range) const;
  // Turns pages into holes. The kernel may remove their guard markers.
  void free_pages(PageRange range) const;
  // Makes `blocks` inaccessible, and frees their pages and the kernel's page tables.
  void free_blocks(BlockRange blocks) const;

  FileDescriptor file_;
  // The first trap_extent() opens it, under the worker's mutex.
  mutable std::optional<PageTrap> trap_;
  std::byte* base_;
  std::vector<Mapping> view_parts_;
  std::atomic<size_t> reserved_size_ = 0;
  ChunkedMapping alias_;
};

}  // namespace tidemark
