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
  // An eviction stops the runtime's event loop, which may not have dispatched a signal yet.
  asio::io_context signal_context;
  int stop_signal = 0;
  const SignalWatcher signals(signal_context, list_stop_signals(),
                              [&](int signal_number) { stop_signal = signal_number; });
  for (unsigned eviction_count = 0;; ++eviction_count) {
    NodeRuntime runtime(options, listener, store, eviction_count, network_fault, output, metrics,
                        profiler, resume_point);
    signal_context.poll();
    if (stop_signal != 0) std::raise(stop_signal);
    if (std::optional<NodeResult> result = runtime.run_event_loop()) return std::move(*result);
    network_fault = runtime.get_network_fault();
  }
}

}  // namespace tidemark
