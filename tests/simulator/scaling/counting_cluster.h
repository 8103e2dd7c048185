#pragma once

#include <memory>
#include <set>

#include "membership/planning/job_record.h"
#include "simulator/scaling/scripted_worker.h"

namespace tidemark::simulator {

// What one node has sent and received. Bytes are those of the encoded messages.
struct NodeTraffic {
  uint64_t message_count = 0;
  uint64_t byte_count = 0;
  std::set<NodeId> peers;
};

// Runs the production protocol with default options and two replicas, and counts each node's
// traffic. A message between nodes takes one tick, and all other work none. Every call runs until
// no event is pending, and throws std::logic_error if a worker hangs or reads a wrong value.
class CountingCluster {
 public:
  using StepGenerator = std::function<std::vector<Operation>(Rank rank)>;

  CountingCluster(uint32_t node_count, uint32_t worker_count, uint64_t region_size);
  ~CountingCluster();

  void run_step(const StepGenerator& generate_step);
  // Evicts `node`, and runs both epochs of the recovery. Counts the configurations on their way
  // down the tree, but not failure detection or the store.
  void fail_node(NodeId node);

  Ticks get_time() const { return loop_.get_time(); }
  // Has an entry for each member, and resets the counts.
  std::vector<NodeTraffic> take_traffic();

 private:
  class Node;

  void count_message(NodeId source, NodeId destination, size_t size);
  void install_configuration(Configuration configuration);
  void deliver_record(NodeId node, const std::shared_ptr<const membership::JobRecord>& record,
                      size_t update_size);
  void run_until_idle();

  EventLoop loop_{1, nullptr};
  JobLayout layout_;
  uint64_t region_size_;
  std::shared_ptr<const membership::JobRecord> record_;
  // Indexed by NodeId. Null after a node's failure.
  std::vector<std::unique_ptr<Node>> nodes_;
};

}  // namespace tidemark::simulator
