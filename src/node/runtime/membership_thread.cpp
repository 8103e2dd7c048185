#include "node/runtime/membership_thread.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <asio/post.hpp>
#include <csignal>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

// Enough for the ring and tree neighbours and for all targets of the prober.
constexpr unsigned kMembershipConnectionCount = 128;
constexpr auto kMinSampleInterval = 25ms;

TransportOptions select_membership_share(TransportOptions options) {
  options.max_connection_count = kMembershipConnectionCount;
  options.bulk_thread_count = 1;
  return options;
}

TransportOptions select_protocol_share(TransportOptions options) {
  options.max_connection_count -= kMembershipConnectionCount;
  return options;
}

// Returns a function that runs `handler` on the thread of `io_context`.
template <class Handler>
auto bind_to_context(asio::io_context& io_context, Handler handler) {
  return [&io_context, handler = std::move(handler)](const auto&... arguments) {
    asio::post(io_context, std::bind_front(handler, arguments...));
  };
}

uint64_t get_peak_memory_bytes() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return static_cast<uint64_t>(usage.ru_maxrss) << 10;
}

}  // namespace

MembershipThread::MembershipThread(asio::io_context& protocol_context,
                                   const FileDescriptor& listener,
                                   std::shared_ptr<MembershipStore> store,
                                   MembershipThreadOptions options, MembershipHandlers handlers)
    : protocol_context_(protocol_context),
      options_(std::move(options)),
      transport_(io_context_, listener, select_membership_share(options_.transport)),
      protocol_transport_(protocol_context, transport_, select_protocol_share(options_.transport)),
      protocol_timer_(protocol_context),
      service_(io_context_, transport_, std::move(store), options_.membership,
               {bind_to_context(protocol_context, std::move(handlers.on_configuration)),
                bind_to_context(protocol_context, std::move(handlers.on_evicted)),
                bind_to_context(protocol_context, std::move(handlers.on_job_ended))},
               *this) {
  asio::post(protocol_context_, [this] {
    run_protocol_tick();
    thread_ = std::jthread([this] { run_event_loop(); });
  });
}

void MembershipThread::run_event_loop() try {
  ::pthread_setname_np(::pthread_self(), "tidemark-member");
  io_context_.run();
} catch (...) {
  asio::post(protocol_context_,
             [error = std::current_exception()] { std::rethrow_exception(error); });
}

void MembershipThread::run_protocol_tick() {
  std::vector<StalledLink> stalls = protocol_transport_.get_stalled_links();
  const TransportStatistics statistics = protocol_transport_.get_statistics();
  const bool has_backlog = protocol_transport_.get_bulk_load().backlog_bytes != 0;
  std::unique_lock lock(mutex_);
  shared_state_.link_use = {has_backlog, statistics.sent_bytes, statistics.received_bytes};
  ++shared_state_.protocol_tick_count;
  shared_state_.protocol_stalls.swap(stalls);
  const auto interval = std::max<Clock::duration>(shared_state_.tick_interval, kMinSampleInterval);
  lock.unlock();
  protocol_timer_.expires_after(interval);
  protocol_timer_.async_wait([this](std::error_code) { run_protocol_tick(); });
}

EventLoopState MembershipThread::sample_protocol_thread() {
  const auto hang_timeout =
      compute_hang_timeout(service_.get_failure_timeout(), get_peak_memory_bytes());
  const Clock::time_point now = Clock::now();
  const std::scoped_lock lock(mutex_);
  return watchdog_.record_sample({shared_state_.protocol_tick_count, progress_count_},
                                 now - std::exchange(sample_time_, now), hang_timeout);
}

// The node is not killed at once, because it may have the last copy of a shard, and may continue.
void MembershipThread::wait_for_protocol_progress() {
  const uint32_t node_index = to_index(options_.membership.self.node);
  const auto hang_timeout = watchdog_.get_time_without_progress();
  spdlog::warn(
      "node {} stops its heartbeats: its protocol thread has made no progress for {:.1f} s",
      node_index, hang_timeout / 1.0s);
  while (!io_context_.stopped() && sample_protocol_thread() == EventLoopState::hung) {
    if (watchdog_.get_time_without_progress() > hang_timeout + options_.hung_exit_timeout) {
      spdlog::error("node {} ends: its protocol thread is still hung (--unavailable-timeout)",
                    node_index);
      // The log has its own thread.
      std::this_thread::sleep_for(100ms);
      std::raise(SIGKILL);
    }
    std::this_thread::sleep_for(kMinSampleInterval);
  }
}

ProtocolStatus MembershipThread::poll_protocol() {
  const EventLoopState state = sample_protocol_thread();
  if (state == EventLoopState::hung) wait_for_protocol_progress();
  const std::scoped_lock lock(mutex_);
  shared_state_.setup_time = service_.get_setup_time();
  shared_state_.outage_reason = service_.get_outage_reason();
  shared_state_.store_fault = service_.get_store_fault();
  shared_state_.is_job_stopping = service_.is_job_stopping();
  shared_state_.drain_view = service_.get_drain_view();
  shared_state_.statistics = transport_.get_statistics();
  shared_state_.tick_interval = service_.get_tick_interval();
  return {state != EventLoopState::responsive, shared_state_.protocol_stalls,
          shared_state_.link_use};
}

void MembershipThread::retire_peer(Peer peer) {
  asio::post(protocol_context_, [this, peer] { protocol_transport_.retire_peer(peer); });
}

TransportStatistics MembershipThread::get_transport_statistics() const {
  TransportStatistics sum = protocol_transport_.get_statistics();
  const std::scoped_lock lock(mutex_);
  for (const auto counter :
       {&TransportStatistics::sent_bytes, &TransportStatistics::received_bytes,
        &TransportStatistics::sent_message_count, &TransportStatistics::received_message_count,
        &TransportStatistics::connection_count, &TransportStatistics::session_count,
        &TransportStatistics::rejected_connection_count}) {
    sum.*counter += shared_state_.statistics.*counter;
  }
  return sum;
}

std::optional<std::chrono::seconds> MembershipThread::get_setup_time() const {
  const std::scoped_lock lock(mutex_);
  return shared_state_.setup_time;
}

std::optional<std::string> MembershipThread::get_outage_reason() const {
  const std::scoped_lock lock(mutex_);
  return shared_state_.outage_reason;
}

std::optional<std::string> MembershipThread::get_store_fault() const {
  const std::scoped_lock lock(mutex_);
  return shared_state_.store_fault;
}

void MembershipThread::report_worker_mode(bool is_restartable, std::chrono::seconds setup_time) {
  asio::post(io_context_, [=, this] { service_.report_worker_mode(is_restartable, setup_time); });
}

void MembershipThread::report_protection(bool is_protected) {
  asio::post(io_context_, [=, this] { service_.report_protection(is_protected); });
}

void MembershipThread::report_load_cost(const LoadCost& cost) {
  asio::post(io_context_, [=, this] { service_.report_load_cost(cost); });
}

void MembershipThread::report_worker_failure(Rank rank, uint32_t incarnation, bool must_relocate) {
  asio::post(io_context_,
             [=, this] { service_.report_worker_failure(rank, incarnation, must_relocate); });
}

void MembershipThread::report_failed_start() {
  asio::post(io_context_, [this] { service_.report_failed_start(); });
}

void MembershipThread::refuse_copies(Epoch epoch, const std::string& reason) {
  asio::post(io_context_, [=, this] { service_.refuse_copies(epoch, reason); });
}

void MembershipThread::report_copies_complete(Epoch epoch, bool can_move_ranks,
                                              const std::string& move_obstacle) {
  spdlog::debug("the copies of epoch {} are complete", to_index(epoch));
  asio::post(io_context_,
             [=, this] { service_.report_copies_complete(epoch, can_move_ranks, move_obstacle); });
}

void MembershipThread::set_drain_requests(const std::vector<membership::DrainRequest>& requests) {
  asio::post(io_context_, [=, this] { service_.set_drain_requests(requests); });
}

membership::DrainView MembershipThread::get_drain_view() const {
  const std::scoped_lock lock(mutex_);
  return shared_state_.drain_view;
}

void MembershipThread::end_job(int exit_status, const std::string& reason) {
  asio::post(io_context_, [=, this] { service_.end_job(exit_status, reason); });
}

void MembershipThread::report_stop_signal() {
  asio::post(io_context_, [this] { service_.report_stop_signal(); });
}

bool MembershipThread::is_job_stopping() const {
  const std::scoped_lock lock(mutex_);
  return shared_state_.is_job_stopping;
}

}  // namespace tidemark
