// The worker's side of exclusive pages; see docs/design/exclusive-pages.md.
#pragma once

#include <set>

#include "worker/paging/diff_stager.h"

namespace tidemark {

// An exclusive page stays valid and writable across commits. It has no twin and is never dirty. If
// it has lost its write access, a fault opens it, so the next commit hashes it. Guarded by the
// worker's mutex.
class ExclusiveView {
 public:
  ExclusiveView(WorkerContext& context, DiffStager& stager) : context_(context), stager_(stager) {}

  bool has_pages() const { return !blocks_.empty(); }
  std::vector<PageSet> list_pages() const;
  // Follows WriteTracker::close_interval().
  void add_pages(const std::vector<PageSet>& page_sets);
  // Returns the exclusive ones among `page_sets`, after write-protecting them.
  std::vector<PageSet> protect_pages(std::vector<PageSet> page_sets);
  // Requires such a result, which the node is about to read.
  void remove_pages(const std::vector<PageSet>& page_sets);
  // Adds a rotating sample of the blocks to a commit, whose hashes reveal a defective replay.
  void add_sampled_blocks(LoggedCommit& commit);

 private:
  WorkerContext& context_;
  DiffStager& stager_;
  std::set<BlockId> blocks_;
  BlockId next_sampled_block_{};
};

}  // namespace tidemark
