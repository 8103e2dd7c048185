#pragma once

#include <set>

#include "protocol/replication/replica_set.h"
#include "protocol/sync/messages.h"
#include "protocol/sync/sync_listener.h"
#include "protocol/types/endpoint.h"

namespace tidemark {

// What the completed barriers have established. It outlives epochs, and recovery replaces it.
struct BarrierState {
  uint64_t barrier_count = 0;
  // The results of barrier `barrier_count`, and of the barrier before it.
  BarrierResults results;
  BarrierResults previous_results;
  // Of the ranks that were lost before this epoch, the one with the fewest arrivals.
  std::optional<LostRank> lost_rank;
  // See AbandonPagesEntry.
  std::optional<std::string> lost_pages_reason;
};

// The tree barrier, for one epoch. Arrivals and reductions combine on each node and up the tree,
// and the release goes down. The job ends when no rank is left to arrive.
class Barrier final : private BarrierGate {
 public:
  Barrier(const Endpoint<SyncMessage>& node, const ReplicaSet& replicas, BarrierState& state,
          SyncListener& listener)
      : node_(node), replicas_(replicas), state_(state), listener_(listener) {}

  // Participants are called in the order in which they were added.
  void add_participant(BarrierParticipant& participant) { participants_.push_back(&participant); }
  const BarrierState& get_state() const { return state_; }
  void restore_state(BarrierState state) { state_ = std::move(state); }
  // Lets this node arrive at the first barrier of the epoch.
  void open_barrier() { finish_arrival_delay(); }
  // The rank's arrival at the next barrier is committed, or it is no longer alive.
  void add_arrival(Rank rank);
  // The rank's worker has exited, although its shard may lack the ExitEntry; see ExitGate.
  void add_exit(Rank rank);
  // Whether the workers may pass the barrier that completed last.
  bool can_depart() const { return departure_delay_count_ == 0; }

  void handle_message(NodeId source, const BarrierReductions& part);
  void handle_message(NodeId source, const BarrierArrive& arrival);
  void handle_message(NodeId source, BarrierRelease& release);

 private:
  Continuation delay_departure() override;
  Continuation delay_arrival() override;
  void finish_arrival_delay();

  void arrive_if_complete();
  void add_contributions(const Contributions& contributions);
  void add_local_ranks(BarrierArrive& total);
  void send_arrival(NodeId parent);
  // The root calls these two.
  void complete_barrier();
  void prepare_release(size_t participant_index);

  const Endpoint<SyncMessage>& node_;
  const ReplicaSet& replicas_;
  BarrierState& state_;
  SyncListener& listener_;
  std::vector<BarrierParticipant*> participants_;

  size_t arrival_delay_count_ = 1;
  size_t departure_delay_count_ = 0;
  std::set<Rank> arrived_ranks_;
  std::set<Rank> exited_ranks_;
  size_t arrived_child_count_ = 0;
  // The merged arrivals of this subtree, and the root's release while it is being prepared.
  BarrierArrive total_;
  BarrierRelease release_;
};

}  // namespace tidemark
