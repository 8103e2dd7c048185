#include "transport/test_proxy.h"

#include <algorithm>

#include "transport/socket.h"
#include "transport/transport.h"

namespace tidemark {
namespace {

void set_abortive_close(const FileDescriptor& socket) {
  const linger abort_on_close{1, 0};
  ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &abort_on_close, sizeof abort_on_close);
}

}  // namespace

FileDescriptor connect_to_loopback(uint16_t port) {
  const transport::Endpoint endpoint(asio::ip::address_v4::loopback(), port);
  FileDescriptor socket = transport::create_socket(endpoint);
  check_system_call(socket.get(), "socket");
  std::ignore = ::connect(socket.get(), endpoint.data(), endpoint.size());
  return socket;
}

FileDescriptor open_loopback_listener() {
  // The kernel keeps only an explicitly requested port bound.
  const transport::Endpoint any_port(asio::ip::address_v4::loopback(), 0);
  const FileDescriptor reservation = transport::create_socket(any_port);
  check_system_call(::bind(reservation.get(), any_port.data(), any_port.size()), "bind");
  return open_listener({"127.0.0.1", get_listener_port(reservation)});
}

TestProxy::TestProxy(uint16_t target_port)
    : target_port_(target_port), listener_(open_loopback_listener()) {}

void TestProxy::stop_listening() {
  check_system_call(::shutdown(listener_.get(), SHUT_RD), "shutdown");
}

uint16_t TestProxy::get_port() const { return get_listener_port(listener_); }

void TestProxy::inject_faults(Fault fault, size_t max_offset) {
  fault_ = fault;
  max_fault_offset_ = max_offset;
}

void TestProxy::freeze_connections() {
  for (Tunnel& tunnel : tunnels_) tunnel.is_frozen = true;
}

void TestProxy::reset_connections() {
  for (const Tunnel& tunnel : tunnels_) std::ranges::for_each(tunnel.sockets, set_abortive_close);
  tunnels_.clear();
}

bool TestProxy::forward_bytes() {
  transport::Endpoint endpoint;
  if (FileDescriptor client = transport::accept_socket(listener_.get(), endpoint);
      client.get() >= 0) {
    Tunnel& tunnel = tunnels_.emplace_back();
    tunnel.sockets = {std::move(client), connect_to_loopback(target_port_)};
    tunnel.quota = connection_quota_;
    if (is_recording_) tunnel.recording = &recordings_.emplace_back();
    if (fault_ != Fault::none) tunnel.bytes_until_fault = generator_() % max_fault_offset_;
  }
  bool has_moved = false;
  for (Tunnel& tunnel : tunnels_) {
    for (size_t direction = 0; direction < 2 && !tunnel.is_frozen; ++direction) {
      has_moved |= forward_direction(tunnel, direction);
    }
  }
  std::erase_if(tunnels_, [](const Tunnel& tunnel) { return tunnel.is_closed; });
  return has_moved;
}

void TestProxy::apply_fault(Tunnel& tunnel, size_t direction) {
  ++fault_count_;
  std::vector<char>& buffer = tunnel.buffers.at(direction);
  const size_t offset = std::exchange(tunnel.bytes_until_fault, kUnlimited);
  if (fault_ == Fault::reset) {
    set_abortive_close(tunnel.sockets.at(direction));
    buffer.resize(offset);
    tunnel.is_closed = true;
  } else if (fault_ == Fault::flip_bit) {
    buffer[offset] ^= static_cast<char>(1 << generator_() % 8);
  } else if (fault_ == Fault::repeat_bytes) {
    // The bytes of one read are often whole records.
    const std::vector<char> copy = buffer;
    buffer.insert(buffer.end(), copy.begin(), copy.end());
  } else {
    buffer.insert(buffer.begin() + static_cast<ptrdiff_t>(offset), 1 + generator_() % 100, 'x');
  }
}

bool TestProxy::forward_direction(Tunnel& tunnel, size_t direction) {
  std::vector<char>& buffer = tunnel.buffers.at(direction);
  const size_t quota = std::min(quotas_.at(direction), direction == 0 ? tunnel.quota : kUnlimited);
  const int source = tunnel.sockets.at(direction).get();
  if (buffer.empty() && quota > 0) {
    std::array<char, 65536> chunk;
    const ssize_t result = ::recv(source, chunk.data(), std::min(chunk.size(), quota), 0);
    if (result == 0 || (result < 0 && errno != EAGAIN)) tunnel.is_closed = true;
    if (result <= 0) return false;
    const auto size = static_cast<size_t>(result);
    buffer.assign(chunk.begin(), chunk.begin() + size);
    quotas_.at(direction) -= size;
    if (direction == 0) tunnel.quota -= size;
    if (tunnel.recording != nullptr) tunnel.recording->at(direction).append(chunk.data(), size);
    if (size > tunnel.bytes_until_fault) apply_fault(tunnel, direction);
    tunnel.bytes_until_fault -= size;
  }
  if (buffer.empty()) return false;
  const ssize_t size =
      ::send(tunnel.sockets.at(1 - direction).get(), buffer.data(), buffer.size(), MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) tunnel.is_closed = true;
  if (size > 0) buffer.erase(buffer.begin(), buffer.begin() + size);
  return size > 0;
}

}  // namespace tidemark
