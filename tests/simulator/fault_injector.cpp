#include "simulator/fault_injector.h"

namespace tidemark::simulator {

FaultInjector::FaultInjector(EventLoop& loop, const Scenario& scenario, Cluster& cluster)
    : loop_(loop), scenario_(scenario), cluster_(cluster) {
  for (const Fault& fault : scenario.faults) remaining_step_counts_.push_back(fault.step_count);
}

void FaultInjector::record_step(NodeId node, std::string_view name) {
  ++step_count_;
  // In descending order, so that the step at which a fault strikes does not count for the next.
  for (size_t index = scenario_.faults.size(); index-- > 0;) {
    const Fault& fault = scenario_.faults[index];
    if (fault.follows_previous_fault && remaining_step_counts_.at(index - 1) != 0) continue;
    if (!fault.step_name.empty() && fault.step_name != name) continue;
    if (remaining_step_counts_[index] == 0 || --remaining_step_counts_[index] != 0) continue;
    loop_.schedule_event(0, [this, kind = fault.kind, target = fault.target.value_or(node)] {
      if (cluster_.get_exit_status() || cluster_.find_node(target) == nullptr) return;
      loop_.write_trace("{} at node {}", get_fault_name(kind), to_index(target));
      const bool has_checked_records = cluster_.find_node(target)->has_prepared_checked_records();
      if (!inject_fault(kind, target)) return loop_.count_branch("fault: skipped");
      loop_.count_branch(get_fault_name(kind));
      if (has_checked_records && kind == FaultKind::machine_crash) {
        loop_.count_branch("checked: crash while prepared");
      }
    });
  }
}

bool FaultInjector::inject_fault(FaultKind kind, NodeId target) {
  Random& random = loop_.get_random();
  std::vector<NodeId> group{target};
  switch (kind) {
    case FaultKind::machine_crash:
      return crash_machine(target);
    case FaultKind::double_crash:
      while (group.back() == target) group.push_back(draw_node());
      return cluster_.crash_nodes({target, group.back()});
    case FaultKind::worker_kill:
      return cluster_.find_node(target)->kill_random_worker();
    case FaultKind::pause:
      cluster_.find_node(target)->pause_until(isolate_nodes(group, true, false));
      return true;
    case FaultKind::partition:
    case FaultKind::one_way_partition: {
      if (const NodeId other = draw_node(); other != target && random.draw_chance(40)) {
        group.push_back(other);
      }
      const bool blocks_input = kind == FaultKind::partition || random.draw_chance(50);
      isolate_nodes(group, blocks_input, kind == FaultKind::partition || !blocks_input);
      return true;
    }
    case FaultKind::false_eviction:
      return cluster_.evict_nodes(group);
    case FaultKind::spurious_epoch:
      cluster_.begin_spurious_epoch();
      return true;
    case FaultKind::drain:
      for (uint64_t count = random.draw_below(3); count > 0; --count) group.push_back(draw_node());
      return cluster_.begin_drain({group.begin(), group.end()});
    case FaultKind::crash_with_stalled_logs:
      stall_logs_and_crash(target);
      return true;
    case FaultKind::stale_suspicion: {
      const Ticks duration = random.draw_between(1, random.draw_one_of({300, 3000}));
      cluster_.delay_swaps_until(loop_.get_time() + duration);
      loop_.schedule_event(random.draw_below(duration), [this] {
        if (!cluster_.get_exit_status()) crash_machine(draw_node());
      });
      return cluster_.evict_nodes(group);
    }
  }
  return false;
}

bool FaultInjector::crash_machine(NodeId target) {
  const JobLayout& layout = scenario_.layout;
  std::vector<NodeId> nodes;
  for (uint32_t index = 0; index < layout.host_indices.size(); ++index) {
    if (get_machine_index(layout, NodeId{index}) == get_machine_index(layout, target)) {
      nodes.push_back(NodeId{index});
    }
  }
  return cluster_.crash_nodes(nodes);
}

Ticks FaultInjector::isolate_nodes(const std::vector<NodeId>& group, bool blocks_input,
                                   bool blocks_output) {
  Random& random = loop_.get_random();
  const Ticks duration = random.draw_between(1, random.draw_one_of({300, 3000, 30000}));
  const Ticks end_time = loop_.get_time() + duration;
  for (uint32_t index = 0; index < scenario_.layout.host_indices.size(); ++index) {
    const NodeId other{index};
    if (std::count(group.begin(), group.end(), other) != 0) continue;
    for (const NodeId node : group) {
      if (blocks_input) cluster_.get_network().block_link(other, node, end_time);
      if (blocks_output) cluster_.get_network().block_link(node, other, end_time);
    }
  }
  if (random.draw_chance(70)) {
    loop_.schedule_event(random.draw_between(1, duration),
                         [this, group] { cluster_.evict_nodes(group); });
  }
  return end_time;
}

void FaultInjector::stall_logs_and_crash(NodeId target) {
  Random& random = loop_.get_random();
  const Ticks delay =
      random.draw_between(1, random.draw_one_of({5, 30}) * scenario_.timing.control_delay);
  const Ticks end_time = loop_.get_time() + delay + 100 * scenario_.timing.membership_delay;
  const unsigned stall_percent = random.draw_one_of({50, 100});
  const std::vector<NodeId> nodes{target, random.draw_chance(60) ? draw_node() : target};
  for (const ShardPlacement& shard : cluster_.get_configuration().shards) {
    const NodeId primary = shard.replicas.front().node;
    if (std::ranges::count(nodes, primary) == 0 || !random.draw_chance(stall_percent)) continue;
    for (const Replica& backup : std::span(shard.replicas).subspan(1))
      cluster_.get_network().block_link(primary, backup.node, end_time);
  }
  loop_.schedule_event(delay, [this, nodes] {
    if (!cluster_.get_exit_status() && !cluster_.crash_nodes(nodes)) crash_machine(nodes.front());
  });
}

NodeId FaultInjector::draw_node() {
  const size_t node_count = scenario_.layout.host_indices.size();
  return NodeId{static_cast<uint32_t>(loop_.get_random().draw_below(node_count))};
}

}  // namespace tidemark::simulator
