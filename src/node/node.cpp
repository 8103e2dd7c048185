#include "node/node.h"

#include <csignal>

#include "node/node_runtime.h"

namespace tidemark {

NodeResult run_node(const NodeOptions& options, const FileDescriptor& listener,
                    const std::shared_ptr<MembershipStore>& store) {
  std::signal(SIGPIPE, SIG_IGN);

  ResumePoint resume_point(options.snapshots, options.base_address);
  OutputForwarder output(options.is_interactive, options.send_stream_text);
  NodeMetrics metrics;
  Profiler profiler(options.diagnosis, options.addresses.size());
  NetworkFault network_fault = NetworkFault::none;
  for (unsigned eviction_count = 0;; ++eviction_count) {
    NodeRuntime runtime(options, listener, store, eviction_count, network_fault, output, metrics,
                        profiler, resume_point);
    if (std::optional<NodeResult> result = runtime.run_event_loop()) return std::move(*result);
    network_fault = runtime.get_network_fault();
  }
}

}  // namespace tidemark
