#pragma once

#include "protocol/commit/sequencer.h"
#include "protocol/recovery/messages.h"
#include "protocol/recovery/unverified_results.h"
#include "protocol/types/snapshot_host.h"

namespace tidemark {

// Coordinates snapshots, and fills the shards of a job that resumes from one, for one epoch.
class Snapshots final : public BarrierParticipant {
 public:
  // `host` is null in a job without snapshots. `is_requested` is cleared when a snapshot begins.
  Snapshots(const Endpoint<RecoveryMessage>& node, ReplicatedLog& log, Sequencer& sequencer,
            UnverifiedResults& results, SnapshotHost* host, bool& is_requested)
      : node_(node),
        log_(log),
        replicas_(log.get_replicas()),
        sequencer_(sequencer),
        results_(results),
        host_(host),
        is_requested_(is_requested) {}

  void merge_arrival(BarrierArrive& total, const BarrierArrive& part) override {
    total.is_snapshot_requested |= part.is_snapshot_requested;
    total.is_stop_requested |= part.is_stop_requested;
  }
  void build_arrival(BarrierArrive& total) override;
  void build_release(BarrierArrive& total, BarrierRelease& release) override;
  void apply_release(const BarrierRelease& release, BarrierGate& gate) override;
  void handle_message(NodeId source, const SnapshotParts& parts);

  // Recovery calls these two. They do nothing unless the job resumes and the shard is unfilled.
  // The root restores the regions.
  void restore_regions(const Continuation& on_restored);
  // Every node restores its pages once it knows the home map.
  void restore_pages(Continuation on_restored) {
    restore_from(0, BlockId{0}, std::move(on_restored));
  }

 private:
  // Requires that the homes on this node have applied all seals before the barrier.
  void write_part();
  bool needs_restoring(ShardId shard) const;
  void restore_from(size_t rank_index, BlockId first_block, Continuation on_restored);
  void append_restore_entry(ShardId shard);

  const Endpoint<RecoveryMessage>& node_;
  ReplicatedLog& log_;
  const ReplicaSet& replicas_;
  Sequencer& sequencer_;
  UnverifiedResults& results_;
  SnapshotHost* host_;
  bool& is_requested_;
  SnapshotHeader header_;
  // Those of the regions whose pages this epoch has restored.
  PageOrders restored_orders_;
  // At the root: that of the arrivals at the barrier of `header_`.
  std::optional<UnverifiedResult> unverified_result_;
  SnapshotParts subtree_;
  // How many of this node and its children have not reported their parts.
  size_t missing_part_count_ = 0;
};

}  // namespace tidemark
