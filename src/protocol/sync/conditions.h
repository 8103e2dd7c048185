#pragma once

#include <deque>
#include <map>

#include "protocol/sync/messages.h"
#include "protocol/sync/sync_listener.h"
#include "protocol/types/endpoint.h"

namespace tidemark {

// Condition variables, for one epoch: the queues of those that hash to this node, and the waits of
// its workers. They order no memory; the lock around a wait does. A new epoch wakes every waiter.
class Conditions {
 public:
  Conditions(const Endpoint<SyncMessage>& node, SyncListener& listener)
      : node_(node), listener_(listener) {}

  void start_wait(Rank rank, ConditionId condition);
  void cancel_wait(Rank rank);
  void send_signal(const ConditionSignal& signal);

  void handle_message(NodeId source, const ConditionWait& wait);
  void handle_message(NodeId source, const ConditionQueued& queued);
  void handle_message(NodeId source, const ConditionSignal& signal);
  void handle_message(NodeId source, const ConditionWake& wake);
  void handle_message(NodeId source, const SignalConfirmation& confirmation);

 private:
  // The signals to one manager since its last confirmation.
  struct SignalWindow {
    size_t sent_count = 0;
    // Those beyond the window. A count that equals the number of workers stands for a broadcast.
    std::map<ConditionId, uint32_t> deferred_counts;
  };

  NodeId get_manager(ConditionId condition) const;

  const Endpoint<SyncMessage>& node_;
  SyncListener& listener_;
  std::map<ConditionId, std::deque<Rank>> queues_;
  std::map<Rank, ConditionId> waits_;
  std::map<NodeId, SignalWindow> windows_;
};

}  // namespace tidemark
