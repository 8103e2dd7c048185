// The library's own bulk writes to the view, which need no fault and no change of protection.
#pragma once

#include <functional>
#include <unordered_map>

#include "worker/paging/page_fetcher.h"
#include "worker/paging/write_tracker.h"

namespace tidemark {

// A write to a part of one page.
struct DirectWrite {
  // In the view.
  std::byte* address = nullptr;
  size_t size = 0;
  // The storing function writes here, which is `address` or its alias.
  std::byte* target = address;
  // If this is set, that function also assigns hash_page() of the page to `hash`.
  bool needs_hash = false;
  uint64_t hash = 0;
};

// Performs all writes, and makes them visible to other threads. It must not access the view
// otherwise, nor throw.
using StoreFunction = std::function<void(std::span<DirectWrite>)>;

// A fault guesses which pages follow, whereas this opens exactly those that are written. The
// library must write such a page in no other way. Guarded by the worker's mutex.
class DirectWriter {
 public:
  DirectWriter(WorkerContext& context, PageFetcher& fetcher, DiffStager& stager,
               WriteTracker& tracker)
      : context_(context), fetcher_(fetcher), stager_(stager), tracker_(tracker) {}

  // `writes` are in `bounds`, a part of one region that only this rank writes. Returns false,
  // without a call of `store`, if their pages do not stay readable together. The caller then writes
  // to the view.
  bool write_pages(std::span<DirectWrite> writes, PageRange bounds, const StoreFunction& store);
  // Saves the recorder from hashing the omitted pages of `block` that `store` has hashed. A wrong
  // hash could fail a replay, but not pass wrong contents.
  void submit_hashes(BlockId block) const;
  // Call at each commit, and after its preview.
  void clear_hashes() {
    if (!hashes_.empty()) hashes_ = decltype(hashes_)();
  }

 private:
  struct HashedPages {
    PageMask pages = 0;
    BlockHashes hashes{};
  };

  size_t get_page(const DirectWrite& write) const;
  bool make_readable(std::span<const PageSet> page_sets, PageRange bounds);
  void open_pages(PageSet pages);
  // Returns whether a commit will probably leave out the diff of `page`.
  bool is_omittable(size_t page) const;
  void stream_earlier_extents(std::span<const DirectWrite> writes, PageRange bounds);

  WorkerContext& context_;
  PageFetcher& fetcher_;
  DiffStager& stager_;
  WriteTracker& tracker_;
  std::unordered_map<BlockId, HashedPages> hashes_;
};

}  // namespace tidemark
