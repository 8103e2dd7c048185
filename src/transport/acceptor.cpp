#include "transport/acceptor.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <asio/post.hpp>

#include "transport/tls_socket.h"

namespace tidemark::transport {
namespace {

constexpr std::chrono::milliseconds kAcceptRetryDelay{2};

}  // namespace

class Acceptor::Handshake : public std::enable_shared_from_this<Handshake> {
 public:
  Handshake(Acceptor& acceptor, FileDescriptor socket, Endpoint remote_endpoint)
      : acceptor_(acceptor),
        context_(acceptor.context_),
        remote_endpoint_(std::move(remote_endpoint)),
        socket_(std::make_shared<TlsSocket>(adopt_socket(context_.io_context, std::move(socket)),
                                            context_.tls, TlsRole::server)),
        timer_(context_.io_context, kHandshakeTimeout) {}

  void start_handshake() {
    timer_.async_wait(bind_weakly(this, &Handshake::handle_timeout));
    read_first_byte({});
  }

  bool has_valid_hello() const { return socket_->has_answered(); }

  void reject_connection(std::string_view reason) {
    context_.counters.record_rejection(format_endpoint(remote_endpoint_), reason);
    end_handshake();
  }

 private:
  Peer get_source() const { return {hello_.source_node, hello_.source_incarnation}; }
  void end_handshake() { acceptor_.handshakes_.remove(shared_from_this()); }

  void handle_timeout(const std::error_code& /*error*/) {
    if (!has_valid_hello()) return reject_connection("handshake timeout");
    const TimePoint deadline = start_time_ + context_.get_queued_handshake_timeout();
    if (Clock::now() >= deadline) return end_handshake();
    timer_.expires_at(deadline);
    timer_.async_wait(bind_weakly(this, &Handshake::handle_timeout));
  }

  void read_first_byte(const std::error_code& /*error*/) {
    Socket& socket = socket_->get_socket();
    uint8_t byte = 0;
    if (::recv(socket.native_handle(), &byte, 1, MSG_PEEK) < 0 && errno == EAGAIN) {
      return socket.async_wait(Socket::wait_read, bind_weakly(this, &Handshake::read_first_byte));
    }
    if (byte == kSecondaryMarker && acceptor_.secondary_ != nullptr) {
      ::recv(socket.native_handle(), &byte, 1, 0);
      acceptor_.secondary_->post_connection(FileDescriptor(socket.release()), remote_endpoint_);
      return end_handshake();
    }
    socket_->receive_message(bind_weakly(this, &Handshake::handle_hello));
  }

  void handle_read_failure() {
    // Peers also abandon connections, when another attempt succeeds first.
    if (socket_->get_error() == nullptr) return end_handshake();
    reject_connection(
        fmt::format("authentication failed ({}); it is not a node of this job, or runs another "
                    "Tidemark version",
                    socket_->get_error()));
  }

  // Reserves a slot if it returns HelloStatus::accepted.
  HelloStatus admit_connection() {
    const HelloStatus status = check_hello(hello_, context_.options);
    if (status != HelloStatus::accepted) return status;
    const std::string& address = context_.options.network_address;
    if (!address.empty() &&
        get_local_address(socket_->get_socket()) != asio::ip::make_address(address)) {
      return HelloStatus::redirected;
    }
    slot_ = context_.budget.reserve_slot(hello_.lane, /*is_dialing=*/false);
    return slot_ ? HelloStatus::accepted : HelloStatus::busy;
  }

  void handle_hello(const std::optional<std::string>& message) {
    if (!message) return handle_read_failure();
    const TransportOptions& options = context_.options;
    const std::optional<Hello> hello = decode_handshake_message<Hello>(*message);
    if (!hello || to_index(hello->source_node) >= options.addresses.size() ||
        hello->lane > Lane::bulk) {
      return reject_connection("its node index or lane is out of range");
    }
    if ((hello->is_secondary != 0) != context_.is_secondary) {
      return reject_connection("it is meant for the other transport on this port");
    }
    hello_ = *hello;
    const HelloStatus status = admit_connection();
    HelloReply reply{status, options.self.node, options.self.incarnation,
                     context_.get_resume_sequence(get_source(), hello_.lane)};
    reply.process = get_own_process_identity();
    options.network_address.copy(reply.network_address.data(), reply.network_address.size());
    socket_->send_message(encode_handshake_message(reply));
    if (status == HelloStatus::wrong_encryption) {
      return reject_connection(fmt::format("node {} {}", to_index(hello_.source_node),
                                           describe_encryption_mismatch(options)));
    }
    if (status == HelloStatus::wrong_version) {
      return reject_connection(fmt::format("node {} uses protocol version {} instead of {}; {}",
                                           to_index(hello_.source_node), hello_.version,
                                           kProtocolVersion, kVersionMismatchAdvice));
    }
    if (status != HelloStatus::accepted) return end_handshake();
    socket_->receive_message(bind_weakly(this, &Handshake::handle_confirmation));
  }

  void handle_confirmation(const std::optional<std::string>& message) {
    if (message != kConfirmation) return handle_read_failure();
    end_handshake();
    acceptor_.on_session_({.socket = FileDescriptor(socket_->get_socket().release()),
                           .peer = get_source(),
                           .peer_process = hello_.source_process,
                           .lane = hello_.lane,
                           .stream_index = hello_.stream_index,
                           .is_outgoing = false,
                           .tls = socket_->release_session(),
                           .is_encrypted = context_.options.is_encrypted,
                           .resume_sequence = hello_.resume_sequence,
                           .slot = std::move(slot_)});
  }

  Acceptor& acceptor_;
  Context& context_;
  Endpoint remote_endpoint_;
  const TimePoint start_time_ = Clock::now();
  Hello hello_;
  std::unique_ptr<ConnectionSlot> slot_;
  std::shared_ptr<TlsSocket> socket_;
  asio::steady_timer timer_;
};

Acceptor::Acceptor(Context& context, const FileDescriptor& listener,
                   std::function<void(Session)> on_session)
    : context_(context),
      on_session_(std::move(on_session)),
      listener_(context.io_context, check_system_call(::fcntl(listener.get(), F_DUPFD_CLOEXEC, 0),
                                                      "duplicating the listener")),
      retry_timer_(context.io_context) {
  listener_.non_blocking(true);
  wait_for_connection();
}

Acceptor::Acceptor(Context& context, Acceptor& primary, std::function<void(Session)> on_session)
    : context_(context),
      on_session_(std::move(on_session)),
      listener_(context.io_context),
      retry_timer_(context.io_context) {
  primary.secondary_ = this;
}

void Acceptor::post_connection(FileDescriptor socket, const Endpoint& remote_endpoint) {
  if (posted_connection_count_ >= kMaxPendingHandshakeCount) return;
  ++posted_connection_count_;
  asio::post(context_.io_context, [this, socket = std::move(socket), remote_endpoint]() mutable {
    --posted_connection_count_;
    if (reserve_handshake()) start_handshake(std::move(socket), remote_endpoint);
  });
}

void Acceptor::start_handshake(FileDescriptor socket, const Endpoint& remote_endpoint) {
  const auto handshake = std::make_shared<Handshake>(*this, std::move(socket), remote_endpoint);
  handshakes_.push_back(handshake);
  handshake->start_handshake();
}

// The acceptor takes one connection per turn of the event loop, so that a burst delays no frames.
void Acceptor::wait_for_connection() {
  listener_.async_wait(asio::posix::stream_descriptor::wait_read,
                       [this](const std::error_code& error) {
                         if (!error) accept_connection();
                       });
}

void Acceptor::accept_connection() {
  if (reserve_handshake()) {
    Endpoint remote_endpoint;
    FileDescriptor socket = accept_socket(listener_.native_handle(), remote_endpoint);
    if (socket.get() >= 0) {
      start_handshake(std::move(socket), remote_endpoint);
      return wait_for_connection();
    }
    if (errno == EAGAIN) return wait_for_connection();
  }
  // Out of handshakes or descriptors. The connection stays in the kernel's backlog.
  retry_timer_.expires_after(kAcceptRetryDelay);
  retry_timer_.async_wait([this](const std::error_code& error) {
    if (!error) accept_connection();
  });
}

bool Acceptor::reserve_handshake() {
  if (handshakes_.size() < kMaxPendingHandshakeCount) return true;
  const auto victim = std::find_if(handshakes_.begin(), handshakes_.end(),
                                   [](const auto& other) { return !other->has_valid_hello(); });
  if (victim == handshakes_.end()) return false;
  (*victim)->reject_connection("too many unauthenticated connections");
  return true;
}

}  // namespace tidemark::transport
