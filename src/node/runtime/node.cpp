#include "node/runtime/node.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "node/runtime/descriptor_budget.h"
#include "node/runtime/node_runtime.h"
#include "transport/address_prefetcher.h"

namespace tidemark {
namespace {

// Keeps the first mark of the node's ranks that have restarted elsewhere.
void mark_unfenced_ranks(const NodeRuntime& runtime, std::optional<UnverifiedResult>& mark) {
  for (const Rank rank : runtime.get_unfenced_ranks()) {
    const UnverifiedResult result{rank, "a child of its old process ran when its paused node woke"};
    spdlog::error("{}", describe_result(result));
    if (!mark) mark = result;
  }
}

// Each host has its own limit, so its first node checks it.
void warn_of_descriptor_shortage(const NodeOptions& options) {
  const std::vector<uint32_t>& hosts = options.layout.host_indices;
  const auto own_host = hosts.begin() + to_index(options.node);
  if (std::ranges::find(hosts, *own_host) != own_host) return;
  const std::string warning =
      describe_descriptor_shortage(get_initial_shape(options.layout, /*has_snapshots=*/false));
  if (!warning.empty()) spdlog::warn("{}", warning);
}

NodeResult run_incarnations(const NodeOptions& options, const FileDescriptor& listener,
                            const std::shared_ptr<MembershipStore>& store,
                            OutputForwarder& output) {
  ResumePoint resume_point(options.snapshots, options.base_address);
  const AddressPrefetcher prefetcher(build_transport_options(options, /*incarnation=*/0));
  NodeMetrics metrics;
  Profiler profiler(options.diagnosis, options.addresses.size());
  DrainService drains(options, *store);
  NetworkFault network_fault = NetworkFault::none;
  std::string move_refusal;
  uint64_t job_id = 0;
  std::optional<UnverifiedResult> mark;
  // An eviction stops the runtime's event loop, which may not have dispatched a signal yet.
  asio::io_context signal_context;
  int stop_signal = 0;
  const SignalWatcher signals(signal_context, list_stop_signals(),
                              [&](int signal_number) { stop_signal = signal_number; });
  for (unsigned eviction_count = 0;; ++eviction_count) {
    NodeRuntime runtime(options, listener, store, eviction_count, network_fault, output, metrics,
                        profiler, resume_point, move_refusal, drains, job_id);
    if (eviction_count == 0 && options.on_initialized) options.on_initialized();
    if (mark) runtime.mark_result(*mark);
    signal_context.poll();
    if (stop_signal != 0) std::raise(stop_signal);
    std::optional<NodeResult> result = runtime.run_event_loop();
    if (!result || result->exit_status == 0) mark_unfenced_ranks(runtime, mark);
    if (result) {
      const bool is_drained = drains.is_exit_due();
      if (is_drained) store->finish_drain();
      // The job or the drain has ended before a barrier could carry the mark to the other nodes.
      if (mark && (result->exit_status == 0 || is_drained)) {
        result->exit_status = 1;
        result->report["unverified"] = result->reason = describe_result(*mark);
      }
      result->is_job_result = runtime.has_job_result();
      return std::move(*result);
    }
    drains.record_eviction();
    if (OutputFiles* const files = output.get_files()) files->clear_cuts();
    network_fault = runtime.get_network_fault();
    job_id = runtime.get_job_id().value_or(job_id);
  }
}

}  // namespace

TransportOptions build_transport_options(const NodeOptions& options, uint64_t incarnation) {
  return {.self = {options.node, incarnation},
          .addresses = options.addresses,
          .key = options.key,
          .bulk_thread_count = count_background_threads(compute_host_share(options)),
          .is_encrypted = options.is_encrypted,
          .network_address = options.network_address,
          .failure_timeout = options.failure_timeout.value_or(std::chrono::milliseconds(0))};
}

NodeResult run_node(const NodeOptions& options, const FileDescriptor& listener,
                    const std::shared_ptr<MembershipStore>& store) {
  std::signal(SIGPIPE, SIG_IGN);
  warn_of_descriptor_shortage(options);
  DeliveryTracker own_deliveries;
  std::optional<OutputFiles> files;
  if (!options.output_directory.empty()) {
    files.emplace(OutputFiles::Options{options.output_directory, options.node,
                                       has_other_hosts(options),
                                       [&own_deliveries] { own_deliveries.notify_listener(); }});
  }
  OutputForwarder output({options.is_interactive, options.send_stream_text,
                          files ? &*files : nullptr, options.is_copying_output},
                         options.send_stream_text ? *options.launcher_deliveries : own_deliveries);
  NodeResult result = run_incarnations(options, listener, store, output);
  const bool may_job_continue = !result.is_job_result && options.addresses.size() > 1;
  if (files && result.report.contains("stopped")) files->stop_streams();
  // Without files, only this copy has the incomplete lines if all nodes are stopping.
  output.finish_output(/*has_successors=*/result.exit_status == 0 ||
                       result.report.contains("stopped") || (may_job_continue && files));
  std::string message = output.get_write_error();
  if (message.empty()) message = output.get_stream_error();
  if (!message.empty() && !result.reason.ends_with(message)) {
    // The other nodes report a success, so job.sbatch looks for this.
    if (result.exit_status == 0) result.report["output_error"] = true;
    result.reason = result.exit_status == 0 ? message : result.reason + "; " + message;
    if (result.exit_status == 0) result.exit_status = 1;
  }
  return result;
}

}  // namespace tidemark
