// Opens TCP connections to hosts that may have several addresses, some of which may drop packets.
// Used on the thread of its io_context only.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "transport/socket.h"
#include "transport/transport.h"

namespace tidemark::etcd {

// It tries the addresses of a host with overlapping attempts, as in RFC 8305. It begins with the
// address that succeeded last and those in the AddressCache, and resolves the name only if they
// fail or are slow.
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
    return find_network_address(host).has_value();
  }
  // Records that another host has answered at `address`, which is then tried only if `host` has no
  // other. Returns false if that was already known.
  bool reject_address(const std::string& host, const asio::ip::address& address);

 private:
  class Operation;

  struct HostHistory {
    asio::ip::address preferred_address;
    std::set<asio::ip::address> rejected_addresses;
  };

  std::optional<std::string> find_network_address(const std::string& host) const;

  asio::io_context& io_context_;
  std::map<std::string, std::string> network_addresses_;
  std::map<std::string, HostHistory> histories_;
};

// Passes each connection of `listener` to `handler`, for as long as `io_context` runs.
void accept_connections(asio::io_context& io_context, FileDescriptor listener,
                        std::function<void(transport::Socket)> handler);

}  // namespace tidemark::etcd
