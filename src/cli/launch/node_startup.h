// Chooses and starts the child processes for a job's nodes. The functions throw std::exception.
#pragma once

#include "cli/launch/launch_options.h"
#include "cli/launch/node_set.h"

namespace tidemark {

// Makes `text` one word for a POSIX shell.
std::string quote_for_shell(std::string_view text);

// Starts `nodes` on this machine, or through ssh in this process's working directory. In the first
// case `options.variables` are set in this process, which must have one thread.
std::unique_ptr<NodeSet> start_node_group(asio::io_context& io_context,
                                          const LaunchOptions& options,
                                          const std::vector<NodeId>& nodes,
                                          NodeEventHandler on_event);

struct StartedJob {
  std::vector<FileDescriptor> port_reservations;
  std::unique_ptr<NodeSet> nodes;
  // It depends on the reserved ports.
  JobKey key{};
};

// Starts all nodes, through relays if they need more descriptors than this process may open.
StartedJob start_all_nodes(asio::io_context& io_context, LaunchOptions options,
                           NodeEventHandler on_event);

}  // namespace tidemark
