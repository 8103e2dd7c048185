#include "node/runtime/descriptor_budget.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>

#include "common/posix.h"

namespace tidemark {
namespace {

// Event loops, listeners, locks and the node's own files, and check_descriptor_reserve().
constexpr uint64_t kFixedCount = 64;
// Two sockets, two pipes and two more under a wrapper, the staging arena and the view.
constexpr uint64_t kCountPerRank = 8;
// The image and the input log of the selected checkpoint, and of a pending one with many inputs.
constexpr uint64_t kCountPerShard = 4;
// Two control connections, and two bulk streams in each direction.
constexpr uint64_t kCountPerPeer = 6;
// Those of its shards and its neighbors. The further peers depend on the program.
constexpr uint64_t kMaxCountedPeerCount = 4;

}  // namespace

std::string describe_descriptor_shortage(const JobShape& job) {
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  const ShardLoad load = job.get_load_after_failure();
  const uint64_t count =
      kFixedCount + kCountPerRank * load.rank_count + kCountPerShard * load.shard_count +
      kCountPerPeer * std::min<uint64_t>(job.node_count - 1, kMaxCountedPeerCount);
  if (count <= limit.rlim_cur) return "";
  return fmt::format(
      "the job may not survive the failure of one machine: a node then runs {} workers and needs "
      "up to {} open files, but ulimit -Hn is {}; raise it, or use more nodes",
      load.rank_count, count, limit.rlim_cur);
}

}  // namespace tidemark
