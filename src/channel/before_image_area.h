// The part of a worker's view file from which its node reads the committed contents of pages that
// the worker is writing; see docs/design/deferred-copies.md.
#pragma once

#include <array>
#include <atomic>

#include "common/chunked_mapping.h"
#include "common/pages.h"

namespace tidemark {

// Only the worker writes it, and every intermediate state is valid, so the worker may die at any
// time. Neither process waits for the other.
struct BeforeImageRecord {
  // The worker changes these pages only after it has saved their before-images.
  std::atomic<PageMask> preserved_pages;
  // These have a before-image. A page is added after its image and its entry in `slots`.
  std::atomic<PageMask> saved_pages;
  // Increases after each removal from `saved_pages`, and before those slots are used again.
  std::atomic<uint64_t> removal_count;
  std::array<std::atomic<uint32_t>, kPagesPerBlock> slots;
};

// It follows the view in the file, and has one record per block and then the page-sized slots.
// Thread-safe.
class BeforeImageArea {
 public:
  // For the worker, before it sends the file. Returns false if this process has a ulimit -f or -v,
  // which the area would count against.
  static bool extend_file(int descriptor);
  static bool is_in_file(int descriptor);

  // `descriptor` must outlive the object.
  BeforeImageArea(int descriptor, int protection);

  BeforeImageRecord& get_record(BlockId block) const;
  std::byte* get_slot(size_t slot) const;
  // Frees the memory of the slots from `first_slot` to `end_slot`.
  void free_slots(size_t first_slot, size_t end_slot) const;

 private:
  int descriptor_;
  ChunkedMapping mapping_;
};

}  // namespace tidemark
