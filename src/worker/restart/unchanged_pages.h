#pragma once

#include <unordered_map>

#include "worker/memory/address_space.h"

namespace tidemark {

// The program has changed `page`, which the recorded process had left unchanged.
struct UnrecordedStore : std::runtime_error {
  explicit UnrecordedStore(size_t changed_page)
      : std::runtime_error("a replay has changed an unchanged page"), page(changed_page) {}
  size_t page;
};

// Verifies the stores of a replay that no hash of a commit covers. A page leaves the recorded view,
// or is omitted from the commit's hashes, only while the interval has not changed it. So a replay
// must then find the contents that it had when it became writable, with the logged changes of other
// ranks. The recorded process logs nothing for that. Not thread-safe.
class UnchangedPages {
 public:
  // `space` must outlive this object.
  explicit UnchangedPages(const AddressSpace& space) : space_(space) {}

  // Names pages for which verify_pages() may be called in this interval.
  void watch_pages(PageSet pages) { blocks_[pages.block].watched |= pages.pages; }
  // Precedes the right to write `pages`, which are loaded.
  void record_write_access(PageSet pages);
  // These enclose a logged change of a loaded page.
  void begin_change(size_t page) { adjust_fingerprint(page, -1); }
  void end_change(size_t page) { adjust_fingerprint(page, 1); }
  // Precedes the removal of `pages`, or the commit that does not hash them. Throws UnrecordedStore.
  void verify_pages(PageSet pages);
  void end_interval();

 private:
  struct Block {
    PageMask watched = 0;
    // These have been writable since their last verification.
    PageMask exposed = 0;
  };

  void adjust_fingerprint(size_t page, int sign);

  const AddressSpace& space_;
  std::unordered_map<BlockId, Block> blocks_;
  // The expected value for each page that is both watched and exposed.
  std::unordered_map<size_t, uint64_t> fingerprints_;
};

}  // namespace tidemark
