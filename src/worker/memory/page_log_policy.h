// Chooses between logging the pages that an interval receives, and a commit checkpoint at its end.
// See journal/decisions/commit-checkpoints.md.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tidemark {

// A replay needs the page records of an interval only to reach its commit. A checkpoint inside that
// commit replaces them, and costs the size of the process image. That is far less if the rank
// shares most of its pages with other writers.
//
// A commit checkpoint has no shared pages, so the log gets each page again at its next access. The
// policy is therefore *active* from the first one, and then chooses another one for every interval
// that accesses many pages. It ends that once the checkpoints have cost one copy of the view more
// than the changes that they replaced.
//
// An interval that fetches many pages from other homes, as for the output of a whole grid, is a
// *scan*. It gets a commit checkpoint too, but does not make the policy active. A page that is
// still in the view at its next access does not count, so a large working set is logged once.
class PageLogPolicy {
 public:
  bool is_active() const { return is_active_; }

  // The log has received a record of `size_bytes` that changes a page.
  void record_logged_change(uint64_t size_bytes);
  // The library has replaced the contents of pages without logging the changes.
  void record_unlogged_changes(size_t page_count);
  // The log has received these pages whole, or will at their first access.
  void record_whole_pages(size_t page_count);
  // Among those, a fetch or a grant has delivered these pages from another home.
  void record_fetched_pages(size_t page_count);
  // Whether a commit checkpoint would cost less than the page records of the open interval.
  bool is_checkpoint_cheaper() const;

  // The size of a commit checkpoint, or 0 if the rank cannot take one.
  void set_checkpoint_cost(uint64_t cost_bytes) { checkpoint_cost_bytes_ = cost_bytes; }
  uint64_t get_checkpoint_cost() const { return checkpoint_cost_bytes_; }
  // A commit checkpoint may be refused, so only a much larger interval counts as a scan.
  void avoid_checkpoints();
  // A commit checkpoint has removed a view of `view_page_count` pages from the log.
  void record_commit_checkpoint(size_t view_page_count);
  // Replication by replay could omit the diffs of `omittable_page_count` pages of this commit,
  // unless it has a commit checkpoint.
  void record_commit(size_t omittable_page_count);

 private:
  bool is_scan() const;

  // The log has this many bytes of a scan, or the cost of a commit checkpoint if that is more.
  uint64_t min_scan_bytes_ = uint64_t{256} << 20;
  uint64_t checkpoint_cost_bytes_ = 0;
  // The size of the diffs that recent commits could omit.
  uint64_t omittable_bytes_ = 0;
  // These four count the open interval.
  uint64_t change_bytes_ = 0;
  size_t changed_page_count_ = 0;
  uint64_t whole_page_bytes_ = 0;
  uint64_t fetched_page_bytes_ = 0;

  bool is_active_ = false;
  // The mean size of a change when the policy became active.
  uint64_t mean_change_bytes_ = 0;
  // The amount by which the commit checkpoints have cost more than the changes.
  uint64_t deficit_bytes_ = 0;
};

}  // namespace tidemark
