#include "etcd/managed/connect_proxy.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <asio/read_until.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <sstream>

#include "etcd/client/crypto.h"

namespace tidemark::etcd {
namespace {

using transport::Socket;

// A member needs about 6 tunnels per peer.
constexpr size_t kMaxTunnelCount = 128;
constexpr size_t kMaxPendingRequestCount = 64;
constexpr size_t kMaxRequestSize = 2048;
constexpr std::chrono::seconds kRequestTimeout{5};
constexpr std::string_view kSuccessResponse = "HTTP/1.1 200 OK\r\n\r\n";
constexpr std::string_view kForbiddenResponse = "HTTP/1.1 403 Forbidden\r\n\r\n";
constexpr std::string_view kUnreachableResponse = "HTTP/1.1 502 Bad Gateway\r\n\r\n";

std::string encode_base64(const std::string& text) {
  std::vector<unsigned char> output(2 * text.size() + 4);
  const int size =
      EVP_EncodeBlock(output.data(), reinterpret_cast<const unsigned char*>(text.data()),
                      static_cast<int>(text.size()));
  return {output.begin(), output.begin() + size};
}

bool has_credentials(std::string_view request, std::string_view credentials) {
  constexpr std::string_view kPrefix = "\r\nProxy-Authorization: Basic ";
  const size_t offset = request.find(kPrefix);
  if (offset == std::string_view::npos) return false;
  request.remove_prefix(offset + kPrefix.size());
  return request.size() >= credentials.size() &&
         CRYPTO_memcmp(request.data(), credentials.data(), credentials.size()) == 0;
}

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
                             self->proxy_.pending_tunnels_.remove(self.get());
                             if (!error) self->handle_request();
                           });
  }

  void close_sockets() {
    std::error_code ignored_error;
    client_.close(ignored_error);
    server_.close(ignored_error);
  }

 private:
  using Buffer = std::array<char, 8192>;

  void handle_request() {
    std::string method;
    std::string authority;
    std::istringstream(request_) >> method >> authority;
    const auto target = proxy_.layout_.find_member_port(authority);
    if (method != "CONNECT" || !target || !has_credentials(request_, proxy_.credentials_)) {
      return send_response(kForbiddenResponse);
    }
    std::erase_if(proxy_.tunnels_, [](const auto& tunnel) { return tunnel.expired(); });
    if (!client_.is_open() || proxy_.tunnels_.size() == kMaxTunnelCount) return;
    proxy_.tunnels_.push_back(weak_from_this());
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
  const std::string user_information = create_nonce() + ":" + create_nonce();
  credentials_ = encode_base64(user_information);
  url_ = fmt::format("http://{}@127.0.0.1:{}", user_information, get_listener_port(listener));
  accept_connections(io_context, std::move(listener), [this](Socket client) {
    // Any user of the host can connect, so a new connection displaces the oldest silent one.
    if (pending_tunnels_.size() == kMaxPendingRequestCount) {
      pending_tunnels_.front()->close_sockets();
      pending_tunnels_.pop_front();
    }
    const auto tunnel = std::make_shared<Tunnel>(*this, std::move(client));
    pending_tunnels_.push_back(tunnel.get());
    tunnel->read_request();
  });
}

}  // namespace tidemark::etcd
