// Starts one node's ranks of a message-passing program, as child processes.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "workloads/baselines/communicator.h"

namespace tidemark::bench {

struct SocketPlacement {
  std::vector<std::string> hosts;
  int node_index = -1;
  int rank_count = 0;
  int base_port = 11000;
};

void add_placement_options(CLI::App& parser, SocketPlacement& placement);

// Returns the exit status, in the parent and in each child.
int run_socket_ranks(const SocketPlacement& placement,
                     const std::function<void(Communicator&)>& run_rank);

}  // namespace tidemark::bench
