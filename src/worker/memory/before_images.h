// The worker's side of deferred copies; see docs/design/deferred-copies.md.
#pragma once

#include "channel/before_image_area.h"
#include "worker/memory/address_space.h"

namespace tidemark {

// Keeps the committed contents of *preserved* pages readable for the node, which may have no copy
// of them. Before-images end with their interval, so they are allocated like a stack. Guarded by
// the worker's mutex.
class BeforeImages {
 public:
  BeforeImages(const PageTable& table, const AddressSpace& space) : table_(table), space_(space) {}

  // Precedes the transfer of the view file to the node.
  void create_area() { has_area_ = BeforeImageArea::extend_file(space_.get_descriptor()); }
  bool has_area() const { return has_area_; }

  // Precedes the commit that omits `pages`. Requires has_area() if `is_preserved`.
  void set_preservation(PageSet pages, bool is_preserved);
  // Call before clean pages become writable.
  void save_pages(PageSet pages);
  // The before-image of a saved page. The pointer is valid until release_images().
  const std::byte* get_image(BlockId block, unsigned index) const {
    return area_.get_slot(area_.get_record(block).slots[index]);
  }
  // Call before the library overwrites or frees `pages`, of which the node must have a copy.
  void forget_pages(PageSet pages);

  // Call after Committed for each opened block. The node has a copy of `staged_pages`.
  void reset_block(BlockId block, PageMask staged_pages);
  // Follows those calls.
  void release_images() { slot_count_ = 0; }
  // Frees the memory that was not needed since the previous call.
  void trim_memory();
  size_t get_size_bytes() const { return touched_slot_count_ * kPageSize; }

 private:
  void remove_images(BlockId block, PageMask pages);

  const PageTable& table_;
  OwnedStates<PreservationState> states_{table_};
  const AddressSpace& space_;
  BeforeImageArea area_{space_.get_descriptor(), PROT_READ | PROT_WRITE};
  bool has_area_ = false;
  size_t slot_count_ = 0;
  size_t needed_slot_count_ = 0;
  size_t touched_slot_count_ = 0;
};

}  // namespace tidemark
