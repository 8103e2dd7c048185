#pragma once

#include <map>
#include <memory>
#include <vector>

#include "node/pages/worker_view.h"

namespace tidemark {

// Pages that a replica takes from a worker's view.
struct WorkerPages {
  PageSet pages;
  std::shared_ptr<const WorkerView> view;
  // It is set for a deferred copy, during which the worker may write the pages.
  std::optional<WorkerView::OutdatedImages> outdated_images;
};

// The committed pages that Area::replica lacks, because their workers preserve them; see
// docs/design/deferred-copies.md. One thread calls it.
class DeferredCopies {
 public:
  struct Decision {
    // The caller must copy these now.
    PageMask copied_pages = 0;
    // The caller should free the replica's outdated contents of these.
    PageMask freed_pages = 0;
  };
  // Call while the worker waits for the reply to its commit of `pages`.
  Decision record_commit(const std::shared_ptr<const WorkerView>& view, PageSet pages);
  // Returns the copy that must precede an access to the block, if any.
  std::optional<WorkerPages> take_copy(BlockId block);
  // The same, but the pages stay deferred.
  std::optional<WorkerPages> find_copy(BlockId block) const;
  std::vector<BlockId> list_blocks(const WorkerView& view) const;
  void discard_pages(PageSet pages);
  void remove_blocks(BlockRange blocks);

 private:
  struct Block {
    // It is null if no page is deferred.
    std::shared_ptr<const WorkerView> view;
    PageMask deferred_pages = 0;
    // The deferred pages that have no memory in the replica.
    PageMask freed_pages = 0;
    WorkerView::OutdatedImages outdated_images;
    bool was_accessed = false;
    // The commits since the last access, and their number from which memory is freed.
    uint32_t commit_count = 0;
    uint32_t freeing_commit_count = 2;
  };

  std::map<BlockId, Block> blocks_;
};

}  // namespace tidemark
