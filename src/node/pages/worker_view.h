#pragma once

#include <optional>

#include "channel/before_image_area.h"

namespace tidemark {

// A worker's view file, which outlives the worker. Thread-safe.
class WorkerView {
 public:
  explicit WorkerView(FileDescriptor file);

  const std::byte* get_block(BlockId block) const {
    return mapping_.get_address(to_index(block) * kBlockSize);
  }
  // Null if the worker preserves no pages.
  const BeforeImageRecord* find_record(BlockId block) const {
    return area_ ? &area_->get_record(block) : nullptr;
  }
  // Copies the committed contents of preserved pages while the worker runs. `outdated_images` were
  // saved before the last commit, and are ignored while the record has that removal count.
  struct OutdatedImages {
    PageMask pages = 0;
    uint64_t removal_count = 0;
  };
  // `target` is the address for the block's page `target_index`, which no page of `pages` precedes.
  void copy_preserved_pages(PageSet pages, OutdatedImages outdated_images, std::byte* target,
                            unsigned target_index = 0) const;
  // Frees the kernel's page tables of the view.
  void remap_file() const { mapping_.remap_chunks(); }

 private:
  FileDescriptor file_;
  ChunkedMapping mapping_;
  std::optional<BeforeImageArea> area_;
};

}  // namespace tidemark
