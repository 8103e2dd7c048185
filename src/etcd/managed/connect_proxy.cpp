#include "etcd/managed/connect_proxy.h"

#include <fmt/format.h>

#include <asio/read_until.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <sstream>

namespace tidemark::etcd {
namespace {

using transport::Socket;

// A member needs about 6 tunnels per peer.
constexpr size_t kMaxTunnelCount = 128;
constexpr size_t kMaxRequestSize = 2048;
constexpr std::chrono::seconds kRequestTimeout{5};
constexpr std::string_view kSuccessResponse = "HTTP/1.1 200 OK\r\n\r\n";
constexpr std::string_view kForbiddenResponse = "HTTP/1.1 403 Forbidden\r\n\r\n";
constexpr std::string_view kUnreachableResponse = "HTTP/1.1 502 Bad Gateway\r\n\r\n";

}  // namespace

// One client's connection. Its pending handlers keep it alive.
class ConnectProxy::Tunnel : public std::enable_shared_from_this<Tunnel> {
 public:
  Tunnel(ConnectProxy& proxy, Socket client) : proxy_(proxy), client_(std::move(client)) {}

  void read_request() {
    const auto self = shared_from_this();
    timer_.async_wait([self](std::error_code error) {
      if (!error) self->close_sockets();
    });
    // A client sends nothing more before the response.
    asio::async_read_until(client_, asio::dynamic_buffer(request_, kMaxRequestSize), "\r\n\r\n",
                           [self](std::error_code error, size_t /*size*/) {
                             self->timer_.cancel();
                             if (!error) self->handle_request();
                           });
  }

 private:
  using Buffer = std::array<char, 8192>;

  void handle_request() {
    std::string method;
    std::string authority;
    std::istringstream(request_) >> method >> authority;
    const auto target = proxy_.layout_.find_member_port(authority);
    if (method != "CONNECT" || !target) return send_response(kForbiddenResponse);
    proxy_.connector_(target->first, target->second,
                      [self = shared_from_this()](std::optional<Socket> server) {
                        self->handle_connect(std::move(server));
                      });
  }

  void handle_connect(std::optional<Socket> server) {
    if (!server) return send_response(kUnreachableResponse);
    server_ = std::move(*server);
    send_response(kSuccessResponse);
    forward_bytes(client_, server_, client_buffer_);
    forward_bytes(server_, client_, server_buffer_);
  }

  // The send buffer is empty, so the call does not block.
  void send_response(std::string_view response) {
    ::send(client_.native_handle(), response.data(), response.size(), MSG_NOSIGNAL);
  }

  void forward_bytes(Socket& source, Socket& destination, Buffer& buffer) {
    const auto self = shared_from_this();
    const auto on_write = [&, self](std::error_code error, size_t /*size*/) {
      if (error) return self->close_sockets();
      self->forward_bytes(source, destination, buffer);
    };
    source.async_read_some(asio::buffer(buffer),
                           [&, self, on_write](std::error_code error, size_t size) {
                             if (error) return self->close_sockets();
                             asio::async_write(destination, asio::buffer(buffer, size), on_write);
                           });
  }

  void close_sockets() {
    std::error_code ignored_error;
    client_.close(ignored_error);
    server_.close(ignored_error);
  }

  ConnectProxy& proxy_;
  Socket client_;
  Socket server_{client_.get_executor()};
  asio::steady_timer timer_{client_.get_executor(), kRequestTimeout};
  std::string request_;
  Buffer client_buffer_{};
  Buffer server_buffer_{};
};

ConnectProxy::ConnectProxy(asio::io_context& io_context, const ClusterLayout& layout,
                           Connector connector)
    : layout_(layout), connector_(std::move(connector)) {
  FileDescriptor listener = open_listener({"127.0.0.1", 0});
  url_ = fmt::format("http://127.0.0.1:{}", get_listener_port(listener));
  accept_connections(io_context, std::move(listener), [this](Socket client) {
    std::erase_if(tunnels_, [](const auto& tunnel) { return tunnel.expired(); });
    if (tunnels_.size() == kMaxTunnelCount) return;
    const auto tunnel = std::make_shared<Tunnel>(*this, std::move(client));
    tunnels_.push_back(tunnel);
    tunnel->read_request();
  });
}

}  // namespace tidemark::etcd
