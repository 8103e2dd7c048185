#pragma once

#include <asio/ip/address.hpp>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

namespace tidemark::transport {

struct HostAddresses {
  // The addresses of the host's name, in the resolver's order.
  std::vector<asio::ip::address> resolved_addresses;
  // The address that the host has selected with --network.
  std::optional<asio::ip::address> network_address;
};

// The results of the AddressPrefetcher, by host. They may be stale. It is thread-safe.
class AddressCache {
 public:
  void set_addresses(const std::string& host, HostAddresses addresses) {
    const std::scoped_lock lock(mutex_);
    hosts_[host] = std::move(addresses);
  }
  HostAddresses get_addresses(const std::string& host) {
    const std::scoped_lock lock(mutex_);
    return hosts_[host];
  }

 private:
  std::mutex mutex_;
  std::map<std::string, HostAddresses> hosts_;
};

// The transports of all incarnations of a node, and its membership store, share this cache. It is
// never destroyed, because a detached call of the store can use it while the process exits.
inline AddressCache& get_address_cache() {
  static AddressCache& cache = *new AddressCache;
  return cache;
}

}  // namespace tidemark::transport
