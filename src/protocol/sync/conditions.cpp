#include "protocol/sync/conditions.h"

#include "protocol/sync/lock_manager.h"

namespace tidemark {

NodeId Conditions::get_manager(ConditionId condition) const {
  return get_lock_manager(*node_.configuration, LockId{to_index(condition)});
}

void Conditions::start_wait(Rank rank, ConditionId condition) {
  node_.send_message(get_manager(condition), ConditionWait{condition, rank, true});
}

void Conditions::cancel_wait(Rank rank) {
  const ConditionId condition = waits_.extract(rank).mapped();
  node_.send_message(get_manager(condition), ConditionWait{condition, rank, false});
}

void Conditions::send_signal(const ConditionSignal& signal) {
  const NodeId manager = get_manager(signal.condition);
  SignalWindow& window = windows_[manager];
  if (window.sent_count == node_.options.max_unconfirmed_request_count) {
    const uint32_t worker_count = node_.configuration->get_worker_count();
    uint32_t& count = window.deferred_counts[signal.condition];
    count = signal.is_broadcast ? worker_count : std::min(count + 1, worker_count);
    return;
  }
  node_.send_message(manager, signal);
  if (++window.sent_count == node_.options.max_unconfirmed_request_count) {
    node_.send_message(manager, SignalConfirmation{});
  }
}

void Conditions::handle_message(NodeId source, const SignalConfirmation& confirmation) {
  if (!confirmation.is_reply) return node_.send_message(source, SignalConfirmation{true});
  const SignalWindow window = std::exchange(windows_[source], {});
  for (const auto& [condition, count] : window.deferred_counts) {
    const bool is_broadcast = count == node_.configuration->get_worker_count();
    for (uint32_t index = 0; index < (is_broadcast ? 1 : count); ++index) {
      send_signal({condition, is_broadcast});
    }
  }
}

void Conditions::handle_message(NodeId source, const ConditionWait& wait) {
  std::deque<Rank>& queue = queues_[wait.condition];
  if (wait.is_waiting) {
    queue.push_back(wait.rank);
    return node_.send_message(source, ConditionQueued{wait.condition, wait.rank});
  }
  std::erase(queue, wait.rank);
  if (queue.empty()) queues_.erase(wait.condition);
}

void Conditions::handle_message(NodeId /*source*/, const ConditionQueued& queued) {
  waits_[queued.rank] = queued.condition;
  listener_.handle_wait_queued(queued.rank);
}

void Conditions::handle_message(NodeId /*source*/, const ConditionSignal& signal) {
  const auto entry = queues_.find(signal.condition);
  if (entry == queues_.end()) return;
  std::deque<Rank>& queue = entry->second;
  do {
    node_.send_message(node_.get_primary(to_shard(queue.front())),
                       ConditionWake{signal.condition, queue.front()});
    queue.pop_front();
  } while (signal.is_broadcast && !queue.empty());
  if (queue.empty()) queues_.erase(entry);
}

void Conditions::handle_message(NodeId /*source*/, const ConditionWake& wake) {
  const auto wait = waits_.find(wake.rank);
  // A waiter that has timed out must not consume the signal.
  if (wait == waits_.end() || wait->second != wake.condition) {
    return send_signal({wake.condition, false});
  }
  waits_.erase(wait);
  listener_.handle_signal(wake.rank);
}

}  // namespace tidemark
