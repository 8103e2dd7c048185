#pragma once

#include <map>

#include "protocol/replication/replicated_log.h"
#include "protocol/types/barrier_participant.h"

namespace tidemark {

// Stores the unverified marks in the ranks' records, and carries them up the barrier's tree, from
// which the job's end and the snapshots take them. A record keeps its first mark. For one epoch.
class UnverifiedResults final : public BarrierParticipant {
 public:
  // `node_reasons` are the marks that this node has set itself, in any epoch.
  UnverifiedResults(const NodeEnvironment& node, ReplicatedLog& log,
                    const std::map<Rank, std::string>& node_reasons)
      : node_(node), log_(log), node_reasons_(node_reasons) {}

  // Requires that this node is the primary of `rank`. The log orders the mark before the rank's
  // later commits and outputs, and before its exit.
  void mark_rank(Rank rank, const std::string& reason);
  // Stores those of `node_reasons` whose ranks are local. The others count only at barriers.
  void store_node_marks();

  void merge_arrival(BarrierArrive& total, const BarrierArrive& part) override {
    merge_result(total.unverified_result, part.unverified_result);
  }
  void build_arrival(BarrierArrive& total) override;
  void apply_release(const BarrierRelease& /*release*/, BarrierGate& /*gate*/) override {}

 private:
  const NodeEnvironment& node_;
  ReplicatedLog& log_;
  const std::map<Rank, std::string>& node_reasons_;
};

}  // namespace tidemark
