#include "node/runtime/stencil_runner.h"

#include <pthread.h>

#include <algorithm>
#include <asio/post.hpp>
#include <ctime>

#include "common/serialization.h"
#include "node/workers/worker_environment.h"

namespace tidemark {
namespace {

constexpr std::chrono::milliseconds kTickInterval{2};

// On a single host only processor time limits a transfer, so even a search would delay it.
StencilOptions build_stencil_options(const NodeOptions& options) {
  const std::vector<uint32_t>& hosts = options.layout.host_indices;
  const bool can_gain = std::ranges::adjacent_find(hosts, std::not_equal_to()) != hosts.end();
  return {.policy = can_gain || options.stencil_policy == StencilPolicy::always
                        ? options.stencil_policy
                        : StencilPolicy::never,
          .core_count = compute_host_share(options).cores_per_node};
}

double get_thread_seconds() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

}  // namespace

StencilRunner::StencilRunner(asio::io_context& io_context, const NodeOptions& options,
                             NodeProtocol& protocol, PageStore& store, const Transport& transport,
                             const MemoryController& memory, SendFunction send_pieces)
    : io_context_(io_context),
      options_(build_stencil_options(options)),
      protocol_(protocol),
      transport_(transport),
      memory_(memory),
      send_pieces_(std::move(send_pieces)),
      service_(options_, *this, protocol, store),
      timer_(io_context) {}

nlohmann::json StencilRunner::build_counters() const {
  const StencilStatistics& statistics = service_.get_statistics();
  return {{"predicted_diff_count", statistics.predicted_diff_count},
          {"original_diff_bytes", statistics.original_bytes},
          {"predicted_diff_bytes", statistics.predicted_bytes},
          {"resent_diff_count", statistics.resent_diff_count}};
}

void StencilRunner::send_envelope(NodeId destination, Envelope envelope, bool is_bulk) {
  send_pieces_(destination, Service::protocol, get_traffic_class(envelope.message),
               encode_pieces(envelope), is_bulk);
}

void StencilRunner::send_stencil_message(NodeId destination, StencilMessage message, bool is_bulk) {
  send_pieces_(destination, Service::stencil, TrafficClass::replication, encode_pieces(message),
               is_bulk);
}

void StencilRunner::deliver_envelope(NodeId source, Envelope envelope) {
  protocol_.handle_message(source, std::move(envelope));
}

void StencilRunner::run_in_background(std::function<void()> compute,
                                      std::function<void(double seconds)> on_complete) {
  if (!threads_) threads_.emplace(options_.get_thread_count());
  asio::post(*threads_,
             [this, compute = std::move(compute), on_complete = std::move(on_complete)]() mutable {
               ::pthread_setname_np(::pthread_self(), "tidemark-model");
               const double start_seconds = get_thread_seconds();
               compute();
               asio::post(io_context_, std::bind_front(std::move(on_complete),
                                                       get_thread_seconds() - start_seconds));
             });
}

void StencilRunner::schedule_tick() {
  timer_.expires_after(kTickInterval);
  timer_.async_wait([this](std::error_code) { service_.handle_tick(); });
}

LinkState StencilRunner::get_link_state() const {
  // A link without a rate never takes queued diffs.
  if (options_.policy == StencilPolicy::always) return {};
  const BulkLoad load = transport_.get_bulk_load();
  return {load.unsent_bytes, load.backlog_bytes, load.bytes_per_second};
}

}  // namespace tidemark
