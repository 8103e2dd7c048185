#include "protocol/sync/lock_manager.h"

#include <algorithm>

namespace tidemark {

NodeId get_lock_manager(const Configuration& configuration, LockId lock) {
  // A lock with the number of a rank usually guards that rank's data. A token reaches or leaves its
  // manager's node in two hops instead of three.
  if (to_index(lock) < configuration.get_worker_count()) {
    return configuration.get_primary(ShardId{static_cast<uint32_t>(to_index(lock))});
  }
  // Fibonacci hashing spreads consecutive and strided identifiers evenly.
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t hash = (to_index(lock) * kMultiplier) >> 32;
  // The number of ranks is constant, so a failure changes only the managers that were on its node.
  const auto shard = static_cast<uint32_t>((hash * configuration.get_worker_count()) >> 32);
  return configuration.get_primary(ShardId{shard});
}

void LockManager::handle_message(NodeId source, LockRequest& request) {
  LockForward forward{request.lock, std::nullopt, source, std::move(request.timestamp)};
  if (auto owners = dead_owners_.extract(request.lock)) {
    forward.dead_owners = std::move(owners.mapped());
    std::erase_if(forward.dead_owners, [&](Rank owner) {
      return reported_orphans_.contains({request.lock, owner});
    });
  }
  NodeId predecessor = node_.self;
  std::vector<LockQueueEntry>& queue = queues_[request.lock];
  if (!queue.empty()) {
    predecessor = queue.back().node;
    forward.predecessor_ticket = queue.back().ticket;
  }
  // A node requests a token again only after it, and therefore each node before it, passed it on.
  const auto previous = std::ranges::find(queue, source, &LockQueueEntry::node);
  if (previous != queue.end()) queue.erase(queue.begin(), std::next(previous));
  queue.push_back({source, request.ticket});
  node_.send_message(predecessor, std::move(forward));
}

void LockManager::handle_message(NodeId source, const LockReturn& returned) {
  suffixes_.accept_suffixes(returned.suffixes, [=, this] { receive_tokens(source, returned); });
}

void LockManager::receive_tokens(NodeId source, const LockReturn& returned) {
  coherence_.receive_notices(returned.notices);
  for (const auto& [lock, ticket] : returned.tickets) {
    // Otherwise a LockForward is on its way to `source`, which grants the lock after all.
    const auto queue = queues_.find(lock);
    if (queue != queues_.end() && queue->second.back() == LockQueueEntry{source, ticket}) {
      queues_.erase(queue);
    }
  }
}

void LockManager::handle_message(NodeId source, const LockQuery& query) {
  const auto entry = queues_.find(query.lock);
  if (entry == queues_.end()) return;
  const std::vector<LockQueueEntry>& queue = entry->second;
  const auto requester = std::ranges::find(queue, source, &LockQueueEntry::node);
  // Without a predecessor, the token has been sent to `source`, and answers the query.
  if (requester == queue.end() || requester == queue.begin()) return;
  node_.send_message(std::prev(requester)->node, LockProbe{query, {queue.begin(), requester}});
}

void LockManager::restore_locks(NodeId source, const std::vector<LockId>& held_locks,
                                const std::vector<std::pair<LockId, Rank>>& orphaned_locks) {
  for (const LockId lock : held_locks) queues_[lock] = {{source, kRestoredTicket}};
  for (const auto& [lock, rank] : orphaned_locks) dead_owners_[lock].push_back(rank);
}

}  // namespace tidemark
