// Opens TCP connections to hosts that may have several addresses, some of which may drop packets.
// Used on the thread of its io_context only.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "transport/socket.h"
#include "transport/transport.h"

namespace tidemark::etcd {

// It tries the addresses of a host with overlapping attempts, as in RFC 8305. It begins with the
// address that succeeded last, and resolves the name only if that address fails or is slow.
class HostConnector {
 public:
  // The argument is empty if no address has accepted the connection in time.
  using Handler = std::function<void(std::optional<transport::Socket>)>;

  // `io_context` does not run after the destructor.
  explicit HostConnector(asio::io_context& io_context) : io_context_(io_context) {}

  // Calls `handler` exactly once, within `timeout` and after this function has returned.
  void connect_to_host(const NodeAddress& target, std::chrono::milliseconds timeout,
                       Handler handler);

  // Records the address that `host` has selected with --network. Later connections use it instead
  // of the addresses of the host's name. An empty `address` means that the host has selected none.
  void set_network_address(const std::string& host, const std::string& address) {
    network_addresses_[host] = address;
  }
  bool is_network_address_known(const std::string& host) const {
    return network_addresses_.contains(host);
  }

 private:
  class Operation;

  asio::io_context& io_context_;
  std::map<std::string, std::string> network_addresses_;
  std::map<std::string, asio::ip::address> preferred_addresses_;
};

// Passes each connection of `listener` to `handler`, for as long as `io_context` runs.
void accept_connections(asio::io_context& io_context, FileDescriptor listener,
                        std::function<void(transport::Socket)> handler);

}  // namespace tidemark::etcd
