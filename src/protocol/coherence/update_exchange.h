#pragma once

#include <map>

#include "protocol/coherence/page_cache.h"
#include "protocol/replication/replicated_log.h"
#include "protocol/types/barrier_participant.h"

namespace tidemark {

// Counts the PageUpdate messages that follow each barrier, for one epoch. The release tells each
// node how many it gets, so a barrier needs no second pass, and no message between nodes that share
// nothing. Early updates (see Copysets) count too, and wait here until all others are applied.
class UpdateExchange final : public BarrierParticipant {
 public:
  UpdateExchange(const Endpoint<CoherenceMessage>& node, ReplicatedLog& log, PageCache& cache)
      : node_(node), log_(log), cache_(cache) {}

  // Records the updates that a home has promised in its acknowledgement of a local interval.
  void add_promises(const SealAck& ack);

  void merge_arrival(BarrierArrive& total, const BarrierArrive& part) override;
  void build_arrival(BarrierArrive& total) override;
  void split_release(BarrierRelease& release,
                     std::map<NodeId, BarrierRelease>& child_releases) override;
  void apply_release(const BarrierRelease& release, BarrierGate& gate) override;
  void handle_message(NodeId source, PageUpdate& update);

 private:
  struct EarlyUpdates {
    explicit EarlyUpdates(const ProtocolOptions& options) : diffs(options) {}
    uint32_t update_count = 0;
    std::map<BlockId, PageMask> pages;
    DiffLog diffs;
  };

  void apply_update(NodeId source, const PageUpdate& update);
  EarlyUpdates& get_early_updates(uint64_t barrier_number);
  void add_early_update(NodeId source, const PageUpdate& update);
  void apply_early_updates(const EarlyUpdates& early);
  void finish_if_complete();

  const Endpoint<CoherenceMessage>& node_;
  ReplicatedLog& log_;
  PageCache& cache_;
  UpdateCounts promised_counts_;
  // The counts for the nodes of this subtree stay here, so the root does not get one for every
  // node.
  UpdateCounts subtree_counts_;
  uint32_t missing_update_count_ = 0;
  // A count is negative until the last part has arrived.
  std::map<NodeId, int64_t> missing_part_counts_;
  // By barrier number. A home may be one barrier ahead of this node.
  std::map<uint64_t, EarlyUpdates> early_updates_;
  uint64_t barrier_time_ = 0;
  Continuation on_complete_;
};

}  // namespace tidemark
