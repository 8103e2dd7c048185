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

}  // namespace

void merge_within_memory_limit(Contributions& total, const Contributions& part,
                               const NodeEnvironment& node, const ReplicaSet& replicas) {
  total.merge_values(part);
  uint64_t required_bytes = total.reductions.count_bytes();
  if (required_bytes <= kMaxUncheckedBytes) return;
  for (const auto& [shard, replica] : replicas.get_replicas()) {
    for (const auto& [barrier, contributions] : replica.get_record().contributions)
      required_bytes += contributions.reductions.count_bytes();
  }
  const uint64_t result_bytes = total.reductions.count_result_bytes();
  required_bytes += result_bytes * (kResultCopiesPerNode +
                                    kResultCopiesPerRank * replicas.get_local_ranks().size());
  if (result_bytes > kMaxResultBytes ||
      required_bytes > MemoryBudget(node.options.memory_limit_bytes).get_usable_bytes()) {
    total.reductions.discard_arrays();
  }
}

}  // namespace tidemark
