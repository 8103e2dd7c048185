// The part of SimulatedNode that requests snapshots which stop the job. Each of them fails, so the
// job must continue with its right result.
#include "simulator/simulated_node.h"

namespace tidemark::simulator {

// One node asks once in every second epoch.
bool SimulatedNode::is_stop_requested() const {
  return context_.scenario.has_snapshot_stops && to_index(get_epoch()) % 2 == 0 &&
         member_ == configuration_->members.back() && stop_epoch_ != get_epoch();
}

void SimulatedNode::begin_snapshot(uint64_t /*barrier_count*/,
                                   const std::function<void()>& cancel_stop) {
  if (!cancel_stop) return;
  loop_.count_branch("snapshot: stop");
  stop_epoch_ = get_epoch();
  is_stop_cancelled_ = false;
  schedule_event(loop_.draw_delay(context_.scenario.timing.bulk_delay),
                 [this, cancel_stop, epoch = get_epoch()] {
                   if (epoch != get_epoch()) return;
                   is_stop_cancelled_ = true;
                   protocol_->run_continuation(cancel_stop);
                   finish_event();
                 });
}

void SimulatedNode::check_departure() {
  if (stop_epoch_ == get_epoch() && !is_stop_cancelled_)
    loop_.report_violation("snapshots", "a rank has left the barrier at which the job stops");
}

}  // namespace tidemark::simulator
