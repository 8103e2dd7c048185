#include "etcd/managed/host_connector.h"

#include <algorithm>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <list>

namespace tidemark::etcd {
namespace {

using transport::Endpoint;
using transport::Socket;
using Resolver = asio::ip::tcp::resolver;

// The next address is tried after an attempt has had no answer for this long.
constexpr std::chrono::milliseconds kAttemptDelay{100};
constexpr std::chrono::milliseconds kAcceptRetryDelay{50};

struct AcceptLoop : std::enable_shared_from_this<AcceptLoop> {
  AcceptLoop(asio::io_context& io_context, FileDescriptor descriptor,
             std::function<void(Socket)> on_connection)
      : io_context(io_context),
        listener(io_context, descriptor.release()),
        on_connection(std::move(on_connection)) {}

  void accept_connection() {
    const auto repeat = [self = shared_from_this()](std::error_code) { self->accept_connection(); };
    Endpoint remote_endpoint;
    FileDescriptor socket = transport::accept_socket(listener.native_handle(), remote_endpoint);
    if (socket.get() >= 0) {
      on_connection(transport::adopt_socket(io_context, std::move(socket)));
    } else if (errno != EAGAIN) {
      // For example, no descriptor is free.
      retry_timer.expires_after(kAcceptRetryDelay);
      return retry_timer.async_wait(repeat);
    }
    listener.async_wait(asio::posix::stream_descriptor::wait_read, repeat);
  }

  asio::io_context& io_context;
  asio::posix::stream_descriptor listener;
  asio::steady_timer retry_timer{io_context};
  std::function<void(Socket)> on_connection;
};

}  // namespace

// One call of connect_to_host(). Its pending handlers keep it alive.
class HostConnector::Operation : public std::enable_shared_from_this<Operation> {
 public:
  Operation(asio::io_context& io_context, NodeAddress target, asio::ip::address& preferred_address,
            Handler handler)
      : io_context_(io_context),
        target_(std::move(target)),
        preferred_address_(preferred_address),
        handler_(std::move(handler)) {}

  void start_operation(std::chrono::milliseconds timeout) {
    // A name lookup cannot be cancelled, so the timeout does not wait for it.
    timeout_timer_.expires_after(timeout);
    timeout_timer_.async_wait(
        [self = shared_from_this()](std::error_code) { self->finish_operation(std::nullopt); });
    if (!preferred_address_.is_unspecified()) untried_endpoints_.push_back(first_endpoint_);
    start_attempt();
  }

 private:
  void resolve_target() {
    resolution_ = Resolution::running;
    resolver_.async_resolve(
        target_.host, std::to_string(target_.port), Resolver::numeric_service,
        [this, self = shared_from_this()](std::error_code, const Resolver::results_type& results) {
          resolution_ = Resolution::finished;
          untried_endpoints_.assign(results.begin(), results.end());
          std::erase(untried_endpoints_, first_endpoint_);
          start_attempt();
        });
  }

  void start_attempt() {
    while (handler_ && !untried_endpoints_.empty()) {
      const Endpoint endpoint = untried_endpoints_.front();
      untried_endpoints_.pop_front();
      FileDescriptor descriptor = transport::create_socket(endpoint);
      if (descriptor.get() < 0) continue;
      const auto self = shared_from_this();
      sockets_.push_front(transport::adopt_socket(io_context_, std::move(descriptor)));
      sockets_.front().async_connect(
          endpoint, [self, socket = sockets_.begin(), endpoint](std::error_code error) {
            self->handle_connect(socket, endpoint, error);
          });
      attempt_timer_.expires_after(kAttemptDelay);
      return attempt_timer_.async_wait([self](std::error_code error) {
        if (!error) self->start_attempt();
      });
    }
    if (handler_ && resolution_ == Resolution::not_started) resolve_target();
    if (sockets_.empty() && resolution_ == Resolution::finished) finish_operation(std::nullopt);
  }

  void handle_connect(std::list<Socket>::iterator socket, const Endpoint& endpoint,
                      std::error_code error) {
    if (!handler_) return;
    if (error) {
      sockets_.erase(socket);
      return start_attempt();
    }
    preferred_address_ = endpoint.address();
    finish_operation(std::move(*socket));
  }

  void finish_operation(std::optional<Socket> result) {
    if (!handler_) return;
    timeout_timer_.cancel();
    attempt_timer_.cancel();
    std::error_code ignored_error;
    for (Socket& socket : sockets_) socket.close(ignored_error);
    std::exchange(handler_, nullptr)(std::move(result));
  }

  asio::io_context& io_context_;
  NodeAddress target_;
  asio::ip::address& preferred_address_;
  const Endpoint first_endpoint_{preferred_address_, target_.port};
  enum class Resolution : uint8_t { not_started, running, finished } resolution_{};
  // Null once it has been called.
  Handler handler_;
  Resolver resolver_{io_context_};
  asio::steady_timer timeout_timer_{io_context_};
  asio::steady_timer attempt_timer_{io_context_};
  std::deque<Endpoint> untried_endpoints_;
  std::list<Socket> sockets_;
};

void HostConnector::connect_to_host(const NodeAddress& target, std::chrono::milliseconds timeout,
                                    Handler handler) {
  const auto entry = network_addresses_.find(target.host);
  const bool has_network_address = entry != network_addresses_.end() && !entry->second.empty();
  const NodeAddress address{has_network_address ? entry->second : target.host, target.port};
  std::make_shared<Operation>(io_context_, address, preferred_addresses_[address.host],
                              std::move(handler))
      ->start_operation(timeout);
}

void accept_connections(asio::io_context& io_context, FileDescriptor listener,
                        std::function<void(Socket)> handler) {
  std::make_shared<AcceptLoop>(io_context, std::move(listener), std::move(handler))
      ->accept_connection();
}

}  // namespace tidemark::etcd
