#include <gtest/gtest.h>

#include "membership/cluster.h"
#include "membership/store/string_codec.h"

namespace tidemark::membership {
namespace {

// The default of etcd's --max-request-bytes, less a margin for the rest of the request.
constexpr size_t kMaxValueSize = (1536 - 16) << 10;

TEST(RecordSize, LargestRecordFitsIntoOneRequestOfEtcd) {
  constexpr JobShape kShape{.node_count = 4096, .worker_count = 16384, .replica_count = 3};
  JobRecord record{.shape = kShape, .withdrawing = WithdrawingNodes{}};
  record.configuration.reason.resize(kMaxReasonSize);
  record.last_cancelled_drain.reason.resize(kMaxMoveObstacleSize);
  // A moving shard has twice its replicas.
  record.configuration.shards.assign(kShape.worker_count + 1,
                                     {std::vector<Replica>(size_t{2} * kShape.replica_count)});
  for (uint32_t index = 0; index < kShape.worker_count; ++index)
    record.configuration.moving_ranks[Rank{index}] = {};
  for (NodeId node{0}; to_index(node) < kShape.node_count; node = get_next(node)) {
    record.configuration.members.push_back({node, UINT64_MAX});
    record.evictions[node] = {};
    record.withdrawing->nodes.insert(node);
    record.drained_nodes.insert(node);
    record.last_cancelled_drain.nodes.insert(node);
  }
  EXPECT_LE(encode_string(record).size(), compute_max_record_size(kShape));
  EXPECT_LE(compute_max_record_size(kShape), kMaxValueSize);
}

TEST(RecordSize, ReasonOfManyFailedWorkersIsShortened) {
  constexpr uint32_t kWorkerCount = 4000;
  Cluster cluster({.layout = create_layout(2, kWorkerCount)});
  cluster.start_job();
  for (uint32_t index = 0; index < kWorkerCount / 2; ++index)
    cluster.get_machine(0).report_worker_failure(Rank{index}, 0);
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.get_configuration().shards[kWorkerCount / 2 - 1].incarnation == 1; },
      10s));
  for (const InstalledRecord& installed : cluster.get_records())
    EXPECT_LE(installed.record->configuration.reason.size(), kMaxReasonSize);
}

}  // namespace
}  // namespace tidemark::membership
