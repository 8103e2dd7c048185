// The one estimate of which pages a worker uses. See journal/decisions/worker-read-ahead.md.
#pragma once

#include "worker/memory/page_table.h"

namespace tidemark {

enum class UpdateKind { refresh, refetch };

// The node sends the changes of every page that the worker holds, and an accessible page does not
// reveal whether it is used. This class therefore applies the second-chance algorithm to the pages
// that other workers change. An update *probes* a page without evidence of use, which makes it
// inaccessible. If no access faults before the next update, the page is dropped. Evidence expires
// periodically. Guarded by the worker's mutex.
class UseEstimator {
 public:
  explicit UseEstimator(const PageTable& table) : table_(table) {}

  // Ends the probes of the faulting `page`, and of the `window` that its access will touch next.
  void record_fault(size_t page, PageRange window = {});
  // Notes that a sequential stream has passed over the readable pages of `range`.
  void record_traversal(PageRange range);
  void record_writes(BlockId block, PageMask pages) { states_[block].used |= pages; }
  // Notes a fault on an absent page that no stream or stride explains.
  void record_isolated_fault(size_t page);

  // Notes that a grant has named the resident `pages`.
  void record_remote_writes(BlockId block, PageMask pages) { states_[block].outdated |= pages; }
  // Notes that `pages` have new contents. Returns those that the caller must make inaccessible.
  [[nodiscard]] PageMask probe_updated_pages(BlockId block, PageMask pages, UpdateKind kind);
  // Call after `pages` were dropped.
  void remove_pages(BlockId block, PageMask pages);

  // Returns whether isolated faults have jumped back and forth within the extent of `block`. A
  // fault there is evidence for its whole block.
  bool is_accessed_randomly(BlockId block) const;
  // Returns the pages that barriers should refresh if the worker fetches them now.
  PageMask get_hot_pages(BlockId block) const {
    return is_accessed_randomly(block) ? kAllPages : table_[block].outdated;
  }

 private:
  const PageTable& table_;
  OwnedStates<UseState> states_{table_};
};

}  // namespace tidemark
