#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "membership/store/membership_store.h"
#include "node/options/node_options.h"

namespace tidemark {

TransportOptions build_transport_options(const NodeOptions& options, uint64_t incarnation);

struct NodeResult {
  int exit_status = 0;
  // Why the job failed; the same text on all nodes that learned the result. Not yet printed.
  std::string reason;
  // Metrics. "counters" is an object of numbers that may be summed over nodes.
  nlohmann::json report;
  // If false, only this node has ended, and the job may continue on the others.
  bool is_job_result = false;
};

// Serves until the job ends, and rejoins it as an empty spare after each eviction. Workers inherit
// the environment and the process group, die with the node, and have their output copied to the
// node's in whole lines. See StopSignalHandler for signals. Logs through spdlog's default logger.
// Throws std::exception if the node cannot start.
NodeResult run_node(const NodeOptions& options, const FileDescriptor& listener,
                    const std::shared_ptr<MembershipStore>& store);

}  // namespace tidemark
