#include "etcd/managed/host_connector.h"

#include <algorithm>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <list>

#include "transport/address_cache.h"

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
  Operation(asio::io_context& io_context, NodeAddress target, HostHistory& history, Handler handler)
      : io_context_(io_context),
        target_(std::move(target)),
        history_(history),
        handler_(std::move(handler)) {}

  void start_operation(std::chrono::milliseconds timeout) {
    // A name lookup cannot be cancelled, so the timeout does not wait for it.
    timeout_timer_.expires_after(timeout);
    timeout_timer_.async_wait(
        [self = shared_from_this()](std::error_code) { self->finish_operation(std::nullopt); });
    if (!history_.preferred_address.is_unspecified()) add_address(history_.preferred_address);
    for (const auto& address :
         transport::get_address_cache().get_addresses(target_.host).resolved_addresses) {
      add_address(address);
    }
    start_attempt();
  }

 private:
  void add_address(const asio::ip::address& address) {
    if (!history_.rejected_addresses.contains(address) && added_addresses_.insert(address).second) {
      untried_endpoints_.emplace_back(address, target_.port);
    }
  }

  void resolve_target() {
    resolution_ = Resolution::running;
    resolver_.async_resolve(
        target_.host, std::to_string(target_.port), Resolver::numeric_service,
        [this, self = shared_from_this()](std::error_code, const Resolver::results_type& results) {
          resolution_ = Resolution::finished;
          for (const auto& entry : results) add_address(entry.endpoint().address());
          if (added_addresses_.empty()) untried_endpoints_.assign(results.begin(), results.end());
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
    history_.preferred_address = endpoint.address();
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
  HostHistory& history_;
  std::set<asio::ip::address> added_addresses_;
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
  const std::string network_address = find_network_address(target.host).value_or("");
  const NodeAddress address{network_address.empty() ? target.host : network_address, target.port};
  std::make_shared<Operation>(io_context_, address, histories_[address.host], std::move(handler))
      ->start_operation(timeout);
}

std::optional<std::string> HostConnector::find_network_address(const std::string& host) const {
  const auto entry = network_addresses_.find(host);
  if (entry != network_addresses_.end()) return entry->second;
  const auto address = transport::get_address_cache().get_addresses(host).network_address;
  return address ? std::optional(address->to_string()) : std::nullopt;
}

bool HostConnector::reject_address(const std::string& host, const asio::ip::address& address) {
  return histories_[host].rejected_addresses.insert(address).second;
}

void accept_connections(asio::io_context& io_context, FileDescriptor listener,
                        std::function<void(Socket)> handler) {
  std::make_shared<AcceptLoop>(io_context, std::move(listener), std::move(handler))
      ->accept_connection();
}

}  // namespace tidemark::etcd
