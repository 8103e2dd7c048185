#pragma once

#include "protocol/replication/replicated_log.h"
#include "protocol/sync/messages.h"
#include "protocol/types/barrier_participant.h"
#include "protocol/types/endpoint.h"

namespace tidemark {

// Lets a rank arrive at a barrier while its commit is still being replicated, for one epoch. See
// journal/round-trips.md.
//
// An arrival is *empty* if the rank has done nothing since an acknowledged release. Its entries are
// then known in advance, so a backup that lacks them can append them itself. It must do so if
// anything depends on the barrier's completion, so a BarrierEntry precedes all such things in their
// logs. If no log has one, every rank that passed the barrier has failed without an effect. The
// rank then replays to its release and arrives again, as if it had been slower. That needs a
// checkpoint.
class EarlyArrivals final : public BarrierParticipant {
 public:
  EarlyArrivals(const Endpoint<SyncMessage>& node, ReplicatedLog& log)
      : node_(node), log_(log), replicas_(log.get_replicas()) {}

  // Call when every backup has a release of `rank`.
  void record_release(Rank rank) { inputs_since_release_[rank].clear(); }
  // Call for each request of `rank`, before its entries are appended.
  void record_request(Rank rank, const WorkerRequest& request);
  // Call before the entry of each commit. Returns whether the rank may arrive without waiting.
  bool prepare_commit(Rank rank, const CommitRequest& request);

  // For recovery: the last barrier whose completion one of the local primaries has recorded.
  uint64_t find_completed_barrier() const;
  // Appends the entries of the local ranks' arrivals at `barrier` that their logs lack.
  void restore_arrivals(uint64_t barrier);

  void build_release(BarrierArrive& total, BarrierRelease& release) override;
  void apply_release(const BarrierRelease& release, BarrierGate& gate) override;

 private:
  const Endpoint<SyncMessage>& node_;
  ReplicatedLog& log_;
  const ReplicaSet& replicas_;
  // Has the ranks whose arrival would be empty. The inputs describe only the commit itself.
  std::map<Rank, std::string> inputs_since_release_;
};

}  // namespace tidemark
