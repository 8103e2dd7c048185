// The view of shared memory during a replay. It has no node, twins, diffs or threads.
#pragma once

#include <unordered_map>

#include "worker/memory/page_protection.h"
#include "worker/restart/log_reader.h"
#include "worker/restart/replay_account.h"
#include "worker/restart/saved_view.h"
#include "worker/restart/unchanged_pages.h"

namespace tidemark {

// The program may read the pages that were valid in the segment, and write those of them that were
// opened in the interval. Either the commit's hashes cover such a page, or UnchangedPages verifies
// it, so any function may throw UnrecordedStore. It may also write exclusive pages, which have a
// PageHash once they leave the rank. Not thread-safe.
class ReplayView {
 public:
  // The checkpoint's file and the records must outlive the view. So must `channel`, which is null
  // for a detached replay.
  ReplayView(uint64_t base_address, uint64_t memory_limit_bytes, WorkerChannel* channel);

  void reserve_pages(size_t end_page) { space_.reserve_pages(end_page); }
  // `file` is the checkpoint's.
  void load_view(const SavedView& view, std::span<const std::byte> file);

  // Applies a page record. Throws std::runtime_error if it is malformed.
  void apply_record(const InputRecord& record);
  void remove_all_pages();
  // These follow the last record of a segment, and the segment's last access.
  void begin_segment();
  void end_segment();
  // These enclose an interval.
  void open_pages(const LoggedCommit& commit, std::span<const PageSet> dropped_pages);
  void close_pages(const LoggedCommit& commit);
  // Precedes the last close_pages().
  void close_exclusive_pages();
  // Follows close_pages(), once no thread can write.
  void verify_unhashed_pages(const LoggedCommit& commit);

  // Returns false if the recorded process could not make this access.
  bool handle_fault(const PageFault& fault);
  uint64_t hash_pages(PageSet pages);
  PageMask get_valid_pages(BlockId block) { return rights_[block].valid; }
  // Returns the block's address, at which `pages` stay until the next call.
  const std::byte* load_block(PageSet pages);

 private:
  struct Rights {
    PageMask valid = 0;
    PageMask opened = 0;
    PageMask exclusive = 0;
    // These leave the view at the end of the segment.
    PageMask dropped = 0;

    PageMask get_writable_pages() const { return valid & (opened | exclusive); }
  };

  void invalidate_pages(PageSet pages);
  void remove_pages(PageSet pages);
  // Evicts copies, and sets `window_page_count_`. Throws std::runtime_error if the rest is too
  // large.
  void enforce_memory_limit();

  PageTable table_;
  AddressSpace space_;
  PageProtection protection_{table_, space_, PageProtection::get_default_budget()};
  size_t max_copy_count_;
  // A fault makes this many pages accessible.
  size_t window_page_count_ = 0;
  std::optional<ReplayAccount> account_;
  DeferredPages deferred_pages_{space_, protection_};
  UnchangedPages unchanged_pages_{space_};
  std::unordered_map<BlockId, Rights> rights_;
  std::vector<BlockId> dropped_blocks_;
};

}  // namespace tidemark
