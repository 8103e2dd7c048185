#pragma once

#include "protocol/replay/replay_replication.h"

namespace tidemark {

// Grants exclusive pages to the local workers and takes them back, for one epoch. See
// ExclusivePages and docs/design/exclusive-pages.md.
class PageOwnership final : public BarrierParticipant {
 public:
  PageOwnership(const NodeEnvironment& node, ReplicatedLog& log, Sequencer& sequencer,
                const Coherence& coherence, const WorkerCopies& copies, ReplayReplication& replay)
      : node_(node),
        log_(log),
        pages_(log.get_exclusive_pages()),
        sequencer_(sequencer),
        coherence_(coherence),
        copies_(copies),
        replay_(replay) {}

  // The exclusive pages that the worker must return before its commit can start. It follows
  // ReplayReplication::select_unsent_pages().
  std::vector<PageSet> list_missing_returns(Rank rank, const CommitRequest& request);
  // Adds the returned pages to the commit. `entry` must be appended in the current event.
  void prepare_commit(Rank rank, const CommitRequest& request, CommitEntry& entry);
  // Follows the acknowledgement of that entry. Returns the pages that become exclusive.
  std::vector<PageSet> finish_commit(Rank rank);
  // The worker has not written `page_sets` since its last commit, which is complete.
  void accept_pages(Rank rank, const std::vector<PageSet>& page_sets);

  // A snapshot needs all pages.
  void apply_release(const BarrierRelease& release, BarrierGate& gate) override;

 private:
  struct OpenCommit {
    std::vector<PageSet> returned_pages;
    bool accepts_pages = false;
  };

  // Hashes the pages in the worker's view, as the contents after `interval`.
  std::vector<PageHash> hash_pages(Rank rank, IntervalId interval,
                                   const std::vector<PageSet>& page_sets);
  std::vector<PageSet> take_eligible_pages(Rank rank);

  const NodeEnvironment& node_;
  ReplicatedLog& log_;
  ExclusivePages& pages_;
  Sequencer& sequencer_;
  const Coherence& coherence_;
  const WorkerCopies& copies_;
  ReplayReplication& replay_;
  std::map<Rank, OpenCommit> open_commits_;
  // The pages that each rank has committed without diffs since its last grant.
  std::map<Rank, std::map<BlockId, PageMask>> written_pages_;
  // The barrier count from which each rank's next grant may happen.
  std::map<Rank, uint64_t> grant_barrier_counts_;
};

}  // namespace tidemark
