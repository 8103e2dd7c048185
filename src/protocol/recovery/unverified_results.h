#pragma once

#include <map>

#include "protocol/replication/replicated_log.h"
#include "protocol/types/barrier_participant.h"

namespace tidemark {

// What a node has reported itself, in any epoch.
struct NodePathUses {
  std::vector<PathUse> new_uses;
  std::set<PathUse> stored_uses;
};

// Stores the unverified marks in the ranks' records, and carries them up the barrier's tree, from
// which the job's end and the snapshots take them. A record keeps its first mark. The uses of
// common paths travel likewise, and their conflict counts as a mark. For one epoch.
class UnverifiedResults final : public BarrierParticipant {
 public:
  // `node_reasons` and `node_uses` are what this node has reported itself, in any epoch.
  UnverifiedResults(const NodeEnvironment& node, ReplicatedLog& log,
                    const std::map<Rank, std::string>& node_reasons, NodePathUses& node_uses)
      : node_(node), log_(log), node_reasons_(node_reasons), node_uses_(node_uses) {}

  // Requires that this node is the primary of `rank`. The log orders the mark before the rank's
  // later commits and outputs, and before its exit.
  void mark_rank(Rank rank, const std::string& reason);
  // Stores those of `node_reasons` whose ranks are local. The others count only at barriers.
  void store_node_marks();
  // Stores the new ones of `node_uses` in the records of the local ranks.
  void store_node_uses();

  void merge_arrival(BarrierArrive& total, const BarrierArrive& part) override;
  void build_arrival(BarrierArrive& total) override;
  void build_release(BarrierArrive& total, BarrierRelease& release) override {
    release.unverified_result = total.unverified_result;
  }
  void apply_release(const BarrierRelease& release, BarrierGate& gate) override;

 private:
  // Returns false if the rank has a mark already.
  bool try_store_mark(Rank rank, const std::string& reason);
  void add_path_use(const PathUse& use);
  // It has an effect only once in many barriers, because it visits all uses.
  void remove_expired_uses();

  const NodeEnvironment& node_;
  ReplicatedLog& log_;
  const std::map<Rank, std::string>& node_reasons_;
  NodePathUses& node_uses_;
  uint64_t expiry_barrier_count_ = 0;
  bool has_added_records_ = false;
  PathConflictFinder conflict_finder_;
  std::vector<PathUse> unsent_uses_;
};

}  // namespace tidemark
