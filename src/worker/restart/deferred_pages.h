// The pages of a replay whose contents are in the checkpoint or in the input log.
#pragma once

#include <deque>
#include <unordered_map>

#include "worker/memory/page_protection.h"

namespace tidemark {

// A segment can name more pages than fit the worker's memory, because the recorded process evicted
// some before it fetched others. So a page is copied into the view only when it is used, and an
// unchanged copy can be evicted again. Not thread-safe.
class DeferredPages {
 public:
  // The arguments must outlive this object.
  DeferredPages(const AddressSpace& space, PageProtection& protection)
      : space_(space), protection_(protection) {}

  // The contents of `run`, which lies within one block, are now at `source`. They must stay there.
  void add_pages(PageRange run, const std::byte* source);
  // `pages` are holes. A read allocates them, so they are evicted like copies.
  void add_zero_pages(PageSet pages);
  // The detached `pages` have the contents of their last add_pages() again. Returns false if one of
  // them has had none.
  [[nodiscard]] bool reattach_pages(PageSet pages);
  // Detaches `pages` from their sources, without a change of the view.
  void remove_pages(PageSet pages);
  // Copies the absent ones of `pages` into the view.
  void load_pages(PageSet pages);
  // Like load_pages(), for pages that are about to change. They are never evicted.
  void load_mutable_pages(PageSet pages);
  // Evicts the oldest copies beyond `max_copy_count` pages.
  void evict_copies(size_t max_copy_count);
  size_t get_copy_count() const { return copy_count_; }

 private:
  struct BlockSources {
    // These two masks are disjoint.
    PageMask absent_pages = 0;
    PageMask copied_pages = 0;
    // A subset of the two, whose sources do not apply.
    PageMask zero_pages = 0;
    bool is_queued = false;
    std::array<const std::byte*, kPagesPerBlock> sources{};
  };

  const AddressSpace& space_;
  PageProtection& protection_;
  size_t copy_count_ = 0;
  std::unordered_map<BlockId, BlockSources> blocks_;
  std::deque<BlockId> eviction_queue_;
};

}  // namespace tidemark
