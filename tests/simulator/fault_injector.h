#pragma once

#include "simulator/cluster.h"

namespace tidemark::simulator {

// Counts steps, and injects the faults of a scenario. Pauses and partitions end by themselves.
class FaultInjector {
 public:
  FaultInjector(EventLoop& loop, const Scenario& scenario, Cluster& cluster);

  // Schedules the faults that are due, to follow the current event.
  void record_step(NodeId node, std::string_view name);
  uint64_t get_step_count() const { return step_count_; }

 private:
  // Returns false if the fault was skipped.
  bool inject_fault(FaultKind kind, NodeId target);
  bool crash_machine(NodeId target);
  // Blocks links between `group` and the other nodes, and returns the time at which that ends.
  Ticks isolate_nodes(const std::vector<NodeId>& group, bool blocks_input, bool blocks_output);
  void stall_logs_and_crash(NodeId target);
  NodeId draw_node();

  EventLoop& loop_;
  const Scenario& scenario_;
  Cluster& cluster_;
  // For each fault, the steps until it strikes; 0 afterwards.
  std::vector<uint64_t> remaining_step_counts_;
  uint64_t step_count_ = 0;
};

}  // namespace tidemark::simulator
