#pragma once

#include <map>

#include "protocol/coherence/combining_policy.h"
#include "protocol/coherence/worker_copies.h"
#include "protocol/replication/replicated_log.h"
#include "protocol/types/barrier_participant.h"

namespace tidemark {

// The few pages that many nodes use and that keep changing.
//
// A home would exchange messages with each of those nodes. Instead, every node keeps a copy of a
// *combined* page, and its home does not change between barriers. Committed writes travel with lock
// grants in place of write notices. At a barrier they combine up the tree, and one diff goes down
// to the copies in use and the home. The set of combined pages changes only at a barrier, or
// before the workers resume in a new epoch (see CombinedPageRestorer).
//
// Each writer's shard keeps its combined writes for replay until the barrier after the one that
// delivered them, at which every home has arrived with its backups up to date.
class CombinedPages final : public BarrierParticipant {
 public:
  CombinedPages(const NodeEnvironment& node, ReplicatedLog& log, WorkerCopies& copies)
      : node_(node),
        log_(log),
        replicas_(log.get_replicas()),
        copies_(copies),
        policy_(node),
        collected_time_(node.clock.get_time()) {}

  PageMask get_pages(BlockId block) const;
  // The subset that is not outdated; see CombinedPageSubscriptions.
  PageMask get_current_pages(BlockId block) const;
  // The pages of a barrier's `diff` whose combining no longer pays.
  PageMask select_large_writes(const BlockDiff& diff) const;
  // Each PageSet of the result has one page.
  std::vector<PageSet> list_pages() const;
  // The writes since the last barrier that this node knows of.
  const WriteRuns& get_writes() const { return writes_; }
  // Applies committed writes to this node's copies.
  void add_writes(const WriteRuns& writes, std::optional<Rank> local_writer);

  void merge_arrival(BarrierArrive& total, const BarrierArrive& part) override;
  void build_arrival(BarrierArrive& total) override;
  void build_release(BarrierArrive& total, BarrierRelease& release) override;
  void apply_release(const BarrierRelease& release, BarrierGate& gate) override;
  // The local shards to whose logs the last release appended combined writes.
  const std::vector<ShardId>& get_changed_homes() const { return changed_homes_; }
  CombiningPolicy& get_policy() { return policy_; }

  // Requires that the page cache has no copy of these pages.
  void add_pages(const PageImage& image);
  // `image` has the contents of outdated pages after the last barrier.
  void replace_outdated_pages(const PageImage& image);
  // Logs that the local shard `home` has all combined writes up to the last barrier or recovery.
  // Pages that move there may have been combined until then. Their writers still keep those writes,
  // and a recovery would otherwise replay them over newer bytes.
  void mark_writes_applied(ShardId home);
  // Removes the combined pages of blocks [first, end).
  void remove_blocks(BlockId first, BlockId end);

 private:
  struct BlockPages {
    PageMask combined = 0;
    PageMask outdated = 0;
  };
  struct PageAge {
    uint64_t first_barrier = 0;
    uint64_t last_written_barrier = 0;
    // The program has begun to change so much of the page that combining no longer pays.
    bool has_large_writes = false;
  };

  // The subset of `proposed` to combine, within the bound.
  std::vector<PageSet> admit_pages(const std::vector<PageSet>& proposed) const;
  void apply_to_copies(const BlockDiff& diff, std::optional<Rank> local_writer);
  void record_writes(PageSet pages, PageMask large_pages);
  void remove_pages(PageSet pages);

  const NodeEnvironment& node_;
  ReplicatedLog& log_;
  const ReplicaSet& replicas_;
  WorkerCopies& copies_;
  CombiningPolicy policy_;
  std::vector<ShardId> changed_homes_;
  std::map<BlockId, BlockPages> pages_;
  // Each key has one page. The ages are equal on all nodes, so they expire the same pages.
  std::map<PageSet, PageAge> ages_;
  WriteRuns writes_;
  // Writes up to this time have been given to their homes.
  uint64_t collected_time_;
};

}  // namespace tidemark
