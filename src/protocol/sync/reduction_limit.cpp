#include "protocol/sync/reduction_limit.h"

namespace tidemark {
namespace {

// The reserve of the memory budget covers a total of this size.
constexpr uint64_t kMaxUncheckedBytes = uint64_t{256} << 10;
// A worker's channel and input log have 32-bit sizes.
constexpr uint64_t kMaxResultBytes = uint64_t{2} << 30;
// A node has the results of two barriers, and the message with those of the next.
constexpr uint64_t kResultCopiesPerNode = 3;
// A worker has the results, the frame with the next ones, and their record for its input log.
constexpr uint64_t kResultCopiesPerRank = 3;
// A replica has the contributions to two barriers.
constexpr uint64_t kStoredBarrierCount = 2;

}  // namespace

uint64_t estimate_reduction_bytes(uint64_t result_bytes, uint64_t stored_bytes,
                                  uint64_t rank_count) {
  return result_bytes * (kResultCopiesPerNode + kResultCopiesPerRank * rank_count) +
         stored_bytes * kStoredBarrierCount;
}

void merge_within_memory_limit(Contributions& total, const Contributions& part,
                               uint64_t barrier_number, const NodeEnvironment& node,
                               const ReplicaSet& replicas) {
  total.merge_values(part);
  const uint64_t total_bytes = total.reductions.count_bytes();
  if (total_bytes <= kMaxUncheckedBytes) return;
  uint64_t rank_count = 0;
  uint64_t stored_bytes = 0;
  for (const Rank rank : replicas.get_local_ranks()) {
    if (node.configuration->epoch != Epoch{1}) break;
    const ShardPlacement& placement = node.configuration->get_placement(to_shard(rank));
    ++rank_count;
    const auto& contributions = replicas.get_record(rank).contributions;
    // The backups of the rank's own shard stand for those that this node holds for others.
    if (const auto entry = contributions.find(barrier_number); entry != contributions.end()) {
      stored_bytes += entry->second.reductions.count_bytes() *
                      std::ranges::count(placement.replicas, true, &Replica::is_in_sync);
    }
  }
  const uint64_t result_bytes = total.reductions.count_result_bytes();
  if (result_bytes > kMaxResultBytes ||
      total_bytes + estimate_reduction_bytes(result_bytes, stored_bytes, rank_count) >
          MemoryBudget(node.options.memory_limit_bytes).get_usable_bytes()) {
    total.reductions.discard_arrays();
  }
}

}  // namespace tidemark
