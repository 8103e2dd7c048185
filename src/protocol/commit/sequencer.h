#pragma once

#include <deque>
#include <map>

#include "protocol/commit/commit_observer.h"
#include "protocol/commit/race_detector.h"
#include "protocol/replication/replicated_log.h"
#include "protocol/types/endpoint.h"

namespace tidemark {

// Orders the intervals that write the pages homed on this node, for one epoch.
//
// It applies intervals in seal order, each once it is known to be committed (I1, I3). A read waits
// for the seals of its pages that preceded it.
//
// Unsent writes reach the replica at their commit, which may precede earlier seals. Their pages
// were pinned, so no unapplied seal of those happened before them.
class Sequencer {
 public:
  Sequencer(const Endpoint<CommitMessage>& node, ReplicatedLog& log, RaceDetector& races)
      : node_(node), log_(log), replicas_(log.get_replicas()), races_(races) {}

  // Must precede the first message.
  void set_observer(SealObserver& observer) { observer_ = &observer; }

  void handle_message(NodeId source, StageDiff& stage);
  void handle_message(NodeId source, const StageProbe& probe);
  void handle_message(NodeId source, const Seal& seal);
  void handle_message(NodeId source, const SealCommit& commit);
  void handle_message(NodeId source, const CollectRequest& request);

  // Calls `read` when the replica holds every seal of `pages` so far, and no later one of them.
  void read_pages(PageSet pages, Continuation read);
  // Calls `continuation` when all seals so far are applied.
  void await_seals(Continuation continuation);
  // Calls `continuation` after the reads that are waiting now.
  void await_reads(Continuation continuation);
  bool has_waiting_read() const;
  // Nothing that is queued from now on proceeds until the result is called.
  Continuation suspend_queue();
  // The pages of `block` that have seals which are not yet applied.
  PageMask get_unapplied_pages(BlockId block) const;

  // Applies a committed interval. `diffs` may omit the bytes of those for the writer's own shard.
  // It has a diff without pages in place of those that a home has prepared.
  void apply_interval(IntervalKey key, const std::vector<HomeDiff>& diffs);
  void add_statistics(ProtocolStatistics& statistics) const;
  // Appends the diffs of the open intervals, for sweep_diffs().
  void collect_diff_sets(std::vector<DiffSet*>& sets);

 private:
  struct PendingInterval : SealedInterval {
    uint32_t next_sequence = 0;
    // The messages that overtook their predecessors, by sequence number.
    std::map<uint32_t, StageDiff> early_stages;
    DiffSet outbox_diffs;
    std::set<ShardId> prepared_homes;
    // For the next StageProbeAck.
    std::map<BlockId, PageMask> rejected_pages;
    // The probes that await further stages, in the order of their arrival.
    std::vector<StageProbe> probes;
    std::optional<uint32_t> stage_count;
    bool is_committed = false;
    bool needs_preliminary_ack = false;
    RankTimestamp rank_timestamp;
    std::vector<uint64_t> read_offsets;
  };

  void add_stage(PendingInterval& interval, StageDiff stage);
  void reject_unusable_records(PendingInterval& interval, HomeDiff& prepared);
  void answer_probes(PendingInterval& interval);
  // Fills the fields of SealedInterval that the stages determine.
  void collect_diffs(IntervalKey key, PendingInterval& interval) const;
  void seal_if_complete(IntervalKey key);
  bool overlaps_uncopied_writes(const PendingInterval& interval) const;
  void drain_queue();

  const Endpoint<CommitMessage>& node_;
  ReplicatedLog& log_;
  const ReplicaSet& replicas_;
  RaceDetector& races_;
  SealObserver* observer_ = nullptr;
  std::map<IntervalKey, PendingInterval> intervals_;
  // Sealed intervals and the reads between them. A flag suspends the queue while it is set.
  std::deque<std::variant<IntervalKey, Continuation, std::shared_ptr<bool>>> queue_;
};

}  // namespace tidemark
