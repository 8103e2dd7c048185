// The barrier's messages, which travel along the tree, and the components that take part in them.
#pragma once

#include <map>

#include "protocol/types/node_environment.h"
#include "protocol/types/page_image.h"
#include "protocol/types/path_uses.h"
#include "protocol/types/unverified_result.h"
#include "protocol/types/write_runs.h"

namespace tidemark {

// For each node, the number of page updates that it gets.
using UpdateCounts = std::map<NodeId, uint32_t>;

struct BarrierArrive {
  bool has_waiting_rank = false;
  // The lowest rank in the subtree that has exited.
  std::optional<Rank> exited_rank;
  UpdateCounts update_counts;
  HomeTable proposed_moves;
  // Whether some home has many pages that should follow their first writers.
  bool has_first_writes = false;
  std::vector<PageSet> proposed_combined_pages;
  WriteRuns combined_writes;
  // Those of the subtree, under the sender's ID; see CombinedPageSubscriptions.
  std::map<NodeId, std::vector<PageSet>> subscribed_combined_pages;
  Contributions contributions;
  bool is_snapshot_requested = false;
  // A job cannot resume from a barrier that is final, or across which a lock is held.
  bool prevents_snapshot = false;
  // That of the lowest such rank in the subtree.
  std::optional<UnverifiedResult> unverified_result;
  // Those that the subtree has not sent in this epoch.
  std::vector<PathUse> path_uses;
  // See SnapshotHeader::stops_job.
  bool is_stop_requested = false;
  size_t count_payload_bytes() const { return proposed_moves.count_bytes(); }
  TIDEMARK_FIELDS(has_waiting_rank, exited_rank, update_counts, proposed_moves, has_first_writes,
                  proposed_combined_pages, combined_writes, subscribed_combined_pages,
                  contributions, is_snapshot_requested, prevents_snapshot, unverified_result,
                  path_uses, is_stop_requested)
};

// Also commits the moves of a preceding MigrationPrepare.
struct BarrierRelease {
  UpdateCounts update_counts;
  // Separates the Lamport times of the commits before the barrier from those after it.
  uint64_t lamport_time = 0;
  std::vector<HomeDiff> combined_diffs;
  // The other combined pages that have changed. No node of the subtree subscribes to them.
  std::vector<PageSet> withheld_combined_pages;
  std::vector<PageImage> new_combined_pages;
  BarrierResults results;
  bool starts_snapshot = false;
  bool stops_job = false;
  // That of the arrivals. The rank's record keeps it, because the uses that show a conflict expire.
  std::optional<UnverifiedResult> unverified_result;
  TIDEMARK_FIELDS(update_counts, lamport_time, combined_diffs, withheld_combined_pages,
                  new_combined_pages, results, starts_snapshot, stops_job, unverified_result)
};

// The lesser of two optional ranks, ignoring absent ones.
inline std::optional<Rank> get_lower_rank(std::optional<Rank> first, std::optional<Rank> second) {
  return first && second ? std::min(first, second) : std::max(first, second);
}

// Lets a participant finish its part of a release later. It calls each result exactly once.
class BarrierGate {
 public:
  virtual ~BarrierGate() = default;

  // Keeps the local workers from passing the barrier.
  virtual Continuation delay_departure() = 0;
  // Keeps this node from arriving at the next barrier.
  virtual Continuation delay_arrival() = 0;
};

// A component whose data travels with the barrier's messages. It reads and writes its own fields of
// them. The functions are listed in the order of their calls.
class BarrierParticipant {
 public:
  virtual ~BarrierParticipant() = default;

  // Adds the arrival of a child's subtree to `total`.
  virtual void merge_arrival(BarrierArrive& /*total*/, const BarrierArrive& /*part*/) {}
  // Adds this node's part to the `total` of all its children.
  virtual void build_arrival(BarrierArrive& /*total*/) {}
  // The root calls these two. Both arguments stay valid until the call of `on_prepared`.
  virtual void build_release(BarrierArrive& /*total*/, BarrierRelease& /*release*/) {}
  virtual void prepare_release(BarrierArrive& /*total*/, BarrierRelease& /*release*/,
                               Continuation on_prepared) {
    on_prepared();
  }
  // Restricts the copies of `release` for this node and its children to what each subtree needs.
  virtual void split_release(BarrierRelease& /*release*/,
                             std::map<NodeId, BarrierRelease>& /*child_releases*/) {}
  // The barrier count already includes the released barrier.
  virtual void apply_release(const BarrierRelease& release, BarrierGate& gate) = 0;
};

}  // namespace tidemark
