#include "membership/machine/drain.h"

#include <fmt/format.h>

#include "membership/planning/topology.h"

namespace tidemark::membership {
namespace {

std::string find_replica_obstacle(const JobLayout& layout, const std::vector<Member>& members,
                                  const std::set<NodeId>& nodes) {
  const auto is_leaving = [&](const Member& member) { return nodes.contains(member.node); };
  if (std::ranges::all_of(members, is_leaving)) return "no other node is in the job";
  const uint32_t copy_count = Topology(layout, members).get_copy_count();
  const uint32_t later_count = Topology(layout, members, nodes).get_copy_count();
  if (later_count == copy_count) return {};
  return fmt::format("the other machines could hold only {} of the {} copies of each shard",
                     later_count, copy_count);
}

bool has_been_cancelled(const CancelledDrain& drain, const DrainRequest& request) {
  return drain.epoch > request.first_epoch && std::ranges::any_of(request.nodes, [&](NodeId node) {
           return drain.nodes.contains(node);
         });
}

}  // namespace

DrainView get_drain_view(const NodeView& view) {
  const bool is_fencing = view.record && view.record->has_unfenced_nodes &&
                          view.now - view.record_time < view.get_lease_length() + 4 * kTickInterval;
  return {view.record, view.is_member, view.is_job_restartable(), view.is_drained(), is_fencing};
}

std::vector<NodeId> list_remaining_nodes(const Configuration& configuration,
                                         const std::set<NodeId>& nodes) {
  std::vector<NodeId> remaining_nodes;
  for (const Member& member : configuration.members) {
    if (!nodes.contains(member.node)) remaining_nodes.push_back(member.node);
  }
  return remaining_nodes;
}

bool holds_replicas(const Configuration& configuration, const std::set<NodeId>& nodes) {
  return std::ranges::any_of(configuration.shards, [&](const ShardPlacement& shard) {
    return std::ranges::any_of(
        shard.replicas, [&](const Replica& replica) { return nodes.contains(replica.node); });
  });
}

DrainAssessment assess_drain(const JobLayout& layout, const DrainView& view,
                             const DrainRequest& request) {
  if (!view.record || view.record->configuration.epoch < request.first_epoch) return {};
  const JobRecord& record = *view.record;
  const Configuration& configuration = record.configuration;
  if (configuration.state != JobState::active)
    return {DrainState::blocked, "the job has too few machines for the copies of its shards"};
  if (configuration.is_degraded || has_missing_copies(layout, configuration)) return {};
  // A new process may be about to join in place of a node that an earlier request has drained. Only
  // a member can drain it again.
  const auto is_drained = [&](NodeId node) {
    return record.is_drained_after(node, view.is_drained ? Epoch{} : request.first_epoch);
  };
  if (std::ranges::all_of(request.nodes, is_drained))
    return {view.is_fencing ? DrainState::pending : DrainState::complete};
  if (has_been_cancelled(record.last_cancelled_drain, request))
    return {DrainState::refused, record.last_cancelled_drain.reason};
  if (record.withdrawing && record.withdrawing->is_drain() &&
      std::ranges::includes(record.withdrawing->nodes, request.nodes)) {
    return {};
  }
  if (std::string reason = find_replica_obstacle(layout, configuration.members, request.nodes);
      !reason.empty()) {
    return {DrainState::refused, std::move(reason)};
  }
  if (!view.is_job_restartable && holds_replicas(configuration, request.nodes)) {
    return {DrainState::blocked,
            "a rank is neither protected by a checkpoint nor restartable; see `tidemark status`"};
  }
  return {DrainState::ready};
}

}  // namespace tidemark::membership
