#include "membership/planning/job_record.h"

#include <fmt/format.h>

namespace tidemark::membership {

bool JobRecord::has_evicted(const Member& member) const {
  const auto history = evictions.find(member.node);
  return history != evictions.end() && history->second.last_incarnation == member.incarnation;
}

bool JobRecord::has_withdrawn(NodeId node) const {
  const auto history = evictions.find(node);
  return drained_nodes.contains(node) ||
         (history != evictions.end() && history->second.quarantine_ms != 0);
}

bool JobRecord::is_drained_after(NodeId node, Epoch epoch) const {
  const auto entry = drain_epochs.find(node);
  return entry != drain_epochs.end() && entry->second > epoch;
}

JobShape get_job_shape(const JobLayout& layout) {
  return {static_cast<uint32_t>(layout.host_indices.size()), layout.worker_count,
          layout.replica_count, layout.spare_count};
}

std::string describe_shape(const JobShape& shape) {
  return fmt::format("{} nodes, {} workers, {} replicas and {} spares", shape.node_count,
                     shape.worker_count, shape.replica_count, shape.spare_count);
}

size_t compute_max_record_size(const JobShape& shape) {
  // A moving shard has twice its replicas.
  constexpr size_t kFixedSize = 16384 + kMaxReasonSize;
  constexpr size_t kSizePerNode = 80;
  constexpr size_t kSizePerShard = 24;
  constexpr size_t kSizePerReplica = 12;
  return kFixedSize + kSizePerNode * shape.node_count +
         (kSizePerShard + kSizePerReplica * shape.replica_count) * (shape.worker_count + 1);
}

std::string describe_nodes(const std::vector<NodeId>& nodes) {
  constexpr size_t kMaxListedCount = 32;
  std::string text = nodes.size() == 1 ? "node" : "nodes";
  for (size_t index = 0; index < std::min(nodes.size(), kMaxListedCount); ++index) {
    text += fmt::format("{} {}", index == 0 ? "" : ",", to_index(nodes[index]));
  }
  if (nodes.size() > kMaxListedCount) {
    text += fmt::format(" and {} more", nodes.size() - kMaxListedCount);
  }
  return text;
}

std::string describe_shard(const Configuration& configuration, ShardId shard) {
  std::vector<NodeId> nodes;
  for (const Replica& replica : configuration.get_placement(shard).replicas) {
    if (replica.is_in_sync) nodes.push_back(replica.node);
  }
  return fmt::format("shard {} ({}on {})", to_index(shard),
                     shard == configuration.get_metadata_shard() ? "the metadata, " : "",
                     describe_nodes(nodes));
}

std::optional<ShardId> find_confined_shard(const Configuration& configuration,
                                           const std::set<NodeId>& nodes) {
  for (uint32_t shard = 0; shard < configuration.shards.size(); ++shard) {
    const std::vector<Replica>& replicas = configuration.shards[shard].replicas;
    if (std::all_of(replicas.begin(), replicas.end(), [&](const Replica& replica) {
          return !replica.is_in_sync || nodes.contains(replica.node);
        })) {
      return ShardId{shard};
    }
  }
  return std::nullopt;
}

}  // namespace tidemark::membership
