#include "transport/socket.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include "transport/transport.h"

namespace tidemark {
namespace transport {
namespace {

// Limits the unsent bytes in the kernel. The rest stays in the peer's queue, where any stream can
// take it.
constexpr int kMaxUnsentSize = 256 << 10;

void set_option(const FileDescriptor& socket, int level, int name, int value) {
  ::setsockopt(socket.get(), level, name, &value, sizeof value);
}

std::vector<Endpoint> resolve_listener_address(const NodeAddress& address) {
  using asio::ip::tcp;
  if (address.host.empty()) return {{tcp::v6(), address.port}, {tcp::v4(), address.port}};
  asio::io_context io_context;
  std::error_code error;
  const auto results = tcp::resolver(io_context)
                           .resolve(address.host, std::to_string(address.port),
                                    tcp::resolver::numeric_service, error);
  if (error) throw std::system_error(error, fmt::format("resolving host '{}'", address.host));
  return {results.begin(), results.end()};
}

}  // namespace

FileDescriptor create_socket(const Endpoint& endpoint) {
  FileDescriptor socket(
      ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // Also on outgoing sockets: their ephemeral port may be the port of a node that starts later.
  if (socket.get() >= 0) set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  return socket;
}

FileDescriptor accept_socket(int listener, Endpoint& remote_endpoint) {
  auto size = static_cast<socklen_t>(remote_endpoint.capacity());
  return FileDescriptor(
      ::accept4(listener, remote_endpoint.data(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

Socket adopt_socket(asio::io_context& io_context, FileDescriptor descriptor) {
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentSize);
  // Asio uses the protocol argument only to open sockets, so it need not match.
  return {io_context, asio::ip::tcp::v4(), descriptor.release()};
}

bool is_send_queue_empty(Socket& socket) {
  int queued_bytes = 0;
  return ::ioctl(socket.native_handle(), SIOCOUTQ, &queued_bytes) == 0 && queued_bytes == 0;
}

asio::ip::address get_local_address(const Socket& socket) {
  asio::ip::address address = socket.local_endpoint().address();
  if (address.is_v4() || !address.to_v6().is_v4_mapped()) return address;
  return asio::ip::make_address_v4(asio::ip::v4_mapped, address.to_v6());
}

std::string format_endpoint(const Endpoint& endpoint) {
  return fmt::format("{} port {}", endpoint.address().to_string(), endpoint.port());
}

}  // namespace transport

FileDescriptor open_listener(const NodeAddress& address) {
  int error = EADDRNOTAVAIL;
  for (const transport::Endpoint& endpoint : transport::resolve_listener_address(address)) {
    FileDescriptor listener = transport::create_socket(endpoint);
    if (listener.get() >= 0) {
      if (endpoint.address().is_v6()) transport::set_option(listener, IPPROTO_IPV6, IPV6_V6ONLY, 0);
      // A peer's Hello is then readable at once, which sets it apart from silent connections.
      transport::set_option(listener, IPPROTO_TCP, TCP_DEFER_ACCEPT, 1);
      if (::bind(listener.get(), endpoint.data(), endpoint.size()) == 0 &&
          ::listen(listener.get(), SOMAXCONN) == 0) {
        return listener;
      }
    }
    error = errno;
    if (error == EADDRINUSE) break;
  }
  throw std::system_error(
      error, std::generic_category(),
      fmt::format("listening on host '{}' port {}", address.host, address.port));
}

uint16_t get_listener_port(const FileDescriptor& listener) {
  transport::Endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  check_system_call(::getsockname(listener.get(), endpoint.data(), &size), "getsockname");
  return endpoint.port();
}

}  // namespace tidemark
