#include "transport/dialer.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "transport/tls_socket.h"

namespace tidemark::transport {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kMinRetryDelay{4};
constexpr milliseconds kMaxEarlyRetryDelay{80};
constexpr milliseconds kMaxRetryDelay{300};
constexpr unsigned kEarlyRetryCount = 64;
// Time until the next attempt, while an attempt awaits its SYN-ACK or its HelloReply.
constexpr milliseconds kConnectOverlapDelay{250};
constexpr milliseconds kHandshakeOverlapDelay{500};
// Fewer failures in a row are normal while a peer restarts.
constexpr unsigned kFailureCountForWarning = 8;

// Jitter separates nodes that retry for the same reason.
Clock::duration get_retry_delay(unsigned retry_count) {
  thread_local std::minstd_rand generator(std::random_device{}());
  const Clock::duration limit =
      std::min(kMinRetryDelay * (1 << std::min(retry_count, 8U)),
               retry_count < kEarlyRetryCount ? kMaxEarlyRetryDelay : kMaxRetryDelay);
  return limit * std::uniform_int_distribution(50, 100)(generator) / 100;
}

}  // namespace

class Dialer::Attempt : public std::enable_shared_from_this<Attempt> {
 public:
  Attempt(Dialer& dialer, Endpoint endpoint, FileDescriptor socket,
          std::unique_ptr<ConnectionSlot> slot)
      : dialer_(dialer),
        context_(dialer.context_),
        endpoint_(std::move(endpoint)),
        slot_(std::move(slot)),
        socket_(adopt_socket(context_.io_context, std::move(socket))),
        timer_(context_.io_context, kHandshakeTimeout) {}

  void start_handshake() {
    timer_.async_wait(bind_weakly(this, &Attempt::handle_timeout));
    socket_.async_connect(endpoint_, bind_weakly(this, &Attempt::handle_connect));
  }

  const Endpoint& get_endpoint() const { return endpoint_; }
  bool is_connected() const { return is_connected_; }
  // Whether the Hello waits at the peer, for its process and not for the network.
  bool is_queued() const { return is_connected_ && is_send_queue_empty(tls_socket_->get_socket()); }

 private:
  void fail_attempt(DialFailure failure) { dialer_.handle_failure(*this, failure); }

  void report_and_fail(const std::string& problem) {
    // The event loop of the peer's secondary transport may only be busy.
    if (!context_.is_secondary) {
      context_.address_book.report_problem(dialer_.target_.node,
                                           format_endpoint(endpoint_) + " " + problem);
    }
    fail_attempt(DialFailure::unreachable);
  }

  void handle_timeout(const std::error_code& /*error*/) {
    const Clock::duration timeout =
        is_queued() ? context_.get_queued_handshake_timeout() : kHandshakeTimeout;
    if (Clock::now() < start_time_ + timeout) {
      timer_.expires_at(start_time_ + timeout);
      return timer_.async_wait(bind_weakly(this, &Attempt::handle_timeout));
    }
    report_and_fail(fmt::format("did not answer within {} s", timeout / std::chrono::seconds(1)));
  }

  void handle_connect(const std::error_code& error) {
    if (error == asio::error::connection_refused) return fail_attempt(DialFailure::refused);
    if (error) return handle_error("is unreachable: " + error.message());
    is_connected_ = true;
    if (context_.is_secondary) {
      ::send(socket_.native_handle(), &kSecondaryMarker, 1, MSG_NOSIGNAL | MSG_MORE);
    }
    dialer_.schedule_attempt(kHandshakeOverlapDelay * context_.get_redial_factor());
    const DialTarget& target = dialer_.target_;
    Hello hello = create_hello(context_.options, target);
    hello.is_secondary = context_.is_secondary;
    if (target.incarnation) {
      hello.resume_sequence =
          context_.get_resume_sequence({target.node, *target.incarnation}, target.lane);
    }
    tls_socket_ = std::make_shared<TlsSocket>(std::move(socket_), context_.tls, TlsRole::client);
    tls_socket_->send_message(encode_handshake_message(hello));
    tls_socket_->receive_message(bind_weakly(this, &Attempt::handle_reply));
  }

  void handle_error(const std::string& problem) {
    if (dialer_.failure_count_ >= kFailureCountForWarning) return report_and_fail(problem);
    fail_attempt(DialFailure::unreachable);
  }

  void handle_reply(const std::optional<std::string>& message) {
    if (const char* error = tls_socket_->get_error()) {
      ++context_.counters.rejected_connection_count;
      return report_and_fail(
          fmt::format("failed authentication ({}); it may belong to another job or job secret, or "
                      "run another Tidemark version",
                      error));
    }
    const auto reply = decode_handshake_message<HelloReply>(message.value_or(""));
    if (!reply) {
      return handle_error("closed the connection; it may be another program or Tidemark version");
    }
    switch (reply->status) {
      case HelloStatus::accepted:
        return complete_handshake(*reply);
      case HelloStatus::redirected:
        return follow_redirection(*reply);
      case HelloStatus::busy:
        return fail_attempt(DialFailure::deferred);
      case HelloStatus::wrong_incarnation:
        return fail_attempt(DialFailure::superseded);
      case HelloStatus::wrong_node:
        return report_and_fail(fmt::format("is node {}; check the host list and name resolution",
                                           to_index(reply->node)));
      case HelloStatus::wrong_encryption:
        return report_and_fail(describe_encryption_mismatch(context_.options));
      default:
        return report_and_fail(fmt::format("does not use protocol version {}; {}", kProtocolVersion,
                                           kVersionMismatchAdvice));
    }
  }

  void follow_redirection(HelloReply reply) {
    reply.network_address.back() = '\0';
    std::error_code error;
    const asio::ip::address address = asio::ip::make_address(reply.network_address.data(), error);
    if (error) return report_and_fail("redirects to an invalid address");
    dialer_.handle_redirection(*this, address);
  }

  void complete_handshake(const HelloReply& reply) {
    context_.address_book.confirm_endpoint(dialer_.target_.node, endpoint_);
    // The confirmation makes the peer drop the connection that this one replaces, which may have
    // resumed.
    if (!dialer_.callbacks_.needs_connection()) return dialer_.stop_attempts();
    tls_socket_->send_message(kConfirmation);
    dialer_.handle_success({.socket = FileDescriptor(tls_socket_->get_socket().release()),
                            .peer = {reply.node, reply.incarnation},
                            .peer_process = reply.process,
                            .lane = dialer_.target_.lane,
                            .stream_index = dialer_.target_.stream_index,
                            .is_outgoing = true,
                            .tls = tls_socket_->release_session(),
                            .is_encrypted = context_.options.is_encrypted,
                            .resume_sequence = reply.resume_sequence,
                            .slot = std::move(slot_)});
  }

  Dialer& dialer_;
  Context& context_;
  Endpoint endpoint_;
  const TimePoint start_time_ = Clock::now();
  bool is_connected_ = false;
  std::unique_ptr<ConnectionSlot> slot_;
  // `socket_` moves into `tls_socket_` once it is connected.
  Socket socket_;
  std::shared_ptr<TlsSocket> tls_socket_;
  asio::steady_timer timer_;
};

Dialer::Dialer(Context& context, DialTarget target, Callbacks callbacks)
    : context_(context),
      target_(target),
      callbacks_(std::move(callbacks)),
      timer_(context.io_context) {}

void Dialer::update_state() {
  if (callbacks_.needs_connection() == is_active_) return;
  if (is_active_) return stop_attempts();
  is_active_ = true;
  attempt_count_ = retry_count_ = failure_count_ = consecutive_refusal_count_ = 0;
  // The delay limits the rate of connections that fail right after their handshake.
  schedule_attempt(std::max(last_attempt_time_ + kMinRetryDelay - Clock::now(), {}));
}

void Dialer::advance_attempt() {
  if (is_active_ && std::ranges::none_of(attempts_, &Attempt::is_connected)) schedule_attempt({});
}

void Dialer::stop_attempts() {
  is_active_ = false;
  timer_.cancel();
  attempts_.clear();
}

void Dialer::schedule_attempt(Clock::duration delay) {
  timer_.expires_after(delay);
  timer_.async_wait(bind_weakly(this, [](Dialer& dialer, const std::error_code& error) {
    if (!error && dialer.is_active_) dialer.start_attempt();
  }));
}

void Dialer::schedule_retry() { schedule_attempt(get_retry_delay(retry_count_++)); }

void Dialer::start_attempt() {
  if (!callbacks_.needs_connection()) return stop_attempts();
  if (context_.is_large_job() && std::ranges::any_of(attempts_, &Attempt::is_queued)) {
    return schedule_attempt(kHandshakeOverlapDelay * context_.get_redial_factor());
  }
  last_attempt_time_ = Clock::now();
  const Route& route = context_.address_book.get_route(target_.node, failure_count_ > 0);
  if (route.endpoints.empty()) {
    schedule_retry();
    if (!route.is_resolving) callbacks_.on_failure(DialFailure::unreachable);
    return;
  }
  if (attempts_.size() == 2) {
    const bool is_newest_ahead = attempts_[1]->is_connected() && !attempts_[0]->is_connected();
    attempts_.erase(attempts_.begin() + (is_newest_ahead ? 0 : 1));
  }
  auto slot = context_.budget.reserve_slot(target_.lane, /*is_dialing=*/true);
  if (!slot && !attempts_.empty() && !attempts_[0]->is_connected()) {
    // Unanswered attempts must not hold all slots until their timeout.
    attempts_.clear();
  }
  if (!slot) {
    schedule_retry();
    if (attempt_count_ == 0) callbacks_.on_failure(DialFailure::deferred);
    return;
  }
  const Endpoint& endpoint = route.endpoints[attempt_count_++ % route.endpoints.size()];
  FileDescriptor socket = create_socket(endpoint);
  if (socket.get() < 0) {
    const std::string reason = std::generic_category().message(errno);
    context_.address_book.report_problem(target_.node, "creating a socket failed: " + reason);
    return schedule_retry();
  }
  schedule_attempt(kConnectOverlapDelay);
  attempts_.push_back(
      std::make_shared<Attempt>(*this, endpoint, std::move(socket), std::move(slot)));
  attempts_.back()->start_handshake();
}

void Dialer::handle_success(Session session) {
  const auto self = shared_from_this();
  stop_attempts();
  callbacks_.on_session(std::move(session));
}

// A redirection is no progress: the address that it names may be unreachable.
void Dialer::handle_redirection(Attempt& attempt, const asio::ip::address& address) {
  const Endpoint endpoint(address, attempt.get_endpoint().port());
  std::erase(attempts_, attempt.shared_from_this());
  if (!context_.address_book.redirect_route(target_.node, endpoint)) return schedule_retry();
  attempt_count_ = 0;
  schedule_attempt({});
}

void Dialer::handle_failure(Attempt& attempt, DialFailure failure) {
  const auto self = shared_from_this();
  std::erase(attempts_, attempt.shared_from_this());
  schedule_retry();
  if (failure == DialFailure::deferred || failure == DialFailure::superseded) {
    context_.address_book.confirm_endpoint(target_.node, attempt.get_endpoint());
    attempt_count_ = 0;
    return callbacks_.on_failure(failure);
  }
  const Route& route = context_.address_book.get_route(target_.node, /*may_be_stale=*/false);
  ++failure_count_;
  consecutive_refusal_count_ = failure == DialFailure::refused ? consecutive_refusal_count_ + 1 : 0;
  // A refusal on another endpoint may only mean that the node listens on one of several.
  if (failure == DialFailure::refused && (attempt.get_endpoint() == route.confirmed_endpoint ||
                                          consecutive_refusal_count_ >= route.endpoints.size())) {
    return callbacks_.on_failure(DialFailure::refused);
  }
  if (failure_count_ >= route.endpoints.size()) callbacks_.on_failure(DialFailure::unreachable);
}

}  // namespace tidemark::transport
