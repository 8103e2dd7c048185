// A checkpoint's copy of the worker's view of shared memory.
#pragma once

#include <vector>

#include "worker/memory/page_log_policy.h"
#include "worker/restart/deferred_pages.h"
#include "worker/restart/engine.h"
#include "worker/restart/open_interval.h"

namespace tidemark {

// This index is part of the process image, and the pages end the checkpoint's file.
class SavedView {
 public:
  struct Block {
    BlockId block{};
    // The resident pages that are not zero. Later records may change the invalid ones.
    PageMask stored_pages = 0;
    PageMask valid_pages = 0;
    PageMask exclusive_pages = 0;
  };

  SavedView() = default;
  // Omits the unlogged pages, and requires that no other page is dirty.
  SavedView(const PageTable& table, const RegionMap& regions);

  const std::vector<Block>& get_blocks() const { return blocks_; }
  uint64_t get_size_bytes() const { return page_count_ * kPageSize; }

  // Appends the stored pages to the file. Returns 0 or an error number, and never throws.
  [[nodiscard]] int write_pages(int descriptor, const AddressSpace& space) const;
  // Adds the stored pages at the end of `file` to `deferred_pages`. Throws std::runtime_error.
  void locate_pages(std::span<const std::byte> file, DeferredPages& deferred_pages) const;

 private:
  std::vector<Block> blocks_;
  uint64_t page_count_ = 0;
};

// What a checkpoint keeps of the engine. It is part of the process image.
struct ReplayOrigin {
  SavedView view;
  // The commits of the rank before the checkpoint.
  uint64_t commit_count = 0;
  AwaitedGrant awaited_grant = AwaitedGrant::none;
  uint32_t restart_count = 0;
  PageLogPolicy page_log_policy;
  // It is empty except in an interval checkpoint.
  OpenInterval open_interval;
};

}  // namespace tidemark
