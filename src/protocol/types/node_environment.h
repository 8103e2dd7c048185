#pragma once

#include <functional>
#include <memory>
#include <set>

#include "common/memory_budget.h"
#include "protocol/types/configuration.h"
#include "protocol/types/home_map.h"
#include "protocol/types/job_host.h"
#include "protocol/types/lamport_clock.h"
#include "protocol/types/page_store.h"
#include "protocol/types/protocol_options.h"
#include "protocol/types/statistics.h"

namespace tidemark {

using Continuation = std::function<void()>;

// What the engine lends to every component: read-only views of state that one component owns, and
// the node's services. Everything that it refers to outlives the epochs.
struct NodeEnvironment {
  const NodeId self;
  const ProtocolOptions& options;
  const std::shared_ptr<const Configuration>& configuration;
  // This node's copy, which the placement layer changes. It may lack the newest regions, unless a
  // local worker has mapped them.
  const HomeMap& home_map;
  // The number of completed barriers, which Barrier changes.
  const uint64_t& barrier_count;

  JobHost& host;
  // It may be null if no worker takes checkpoints.
  ReplayHost* const replay_host;
  PageStore& store;
  LamportClock& clock;
  // Components only increment these counters, and no decision depends on them.
  ProtocolStatistics& statistics;
  // Runs its argument after the current event, so that no component is ever reentered.
  const std::function<void(Continuation)> defer_continuation;

  // The current job, if its regions had `mapped_bytes`.
  JobShape get_job_shape(uint64_t mapped_bytes) const {
    JobShape shape{mapped_bytes, configuration->get_worker_count(), UINT64_MAX};
    std::set<NodeId> replica_nodes;
    // A shard that is moving has surplus replicas.
    for (const ShardPlacement& shard : configuration->shards) {
      shape.replica_count = std::min<uint64_t>(shape.replica_count, shard.replicas.size());
      for (const Replica& replica : shard.replicas) replica_nodes.insert(replica.node);
    }
    shape.node_count = replica_nodes.size();
    return shape;
  }
  NodeId get_primary(ShardId shard) const { return configuration->get_primary(shard); }
  bool is_primary(ShardId shard) const { return get_primary(shard) == self; }
};

}  // namespace tidemark
