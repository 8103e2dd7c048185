// An HTTP CONNECT proxy on loopback, through which a node and its etcd member reach the members on
// other hosts. etcd's URLs must be the same on all hosts, and etcd gives up on a name whose first
// address drops packets, so the URLs have host names and the proxy selects the addresses. TLS runs
// from end to end. Used on the thread of its io_context only.
#pragma once

#include <list>

#include "etcd/managed/cluster_layout.h"
#include "etcd/managed/host_connector.h"

namespace tidemark::etcd {

class ConnectProxy {
 public:
  // Connects to `port` on the host of `node`, and calls the handler exactly once.
  using Connector = std::function<void(NodeId node, uint16_t port, HostConnector::Handler)>;

  // The proxy refuses every target but the etcd ports in `layout`. `layout` outlives this object,
  // and `io_context` does not run after the destructor.
  ConnectProxy(asio::io_context& io_context, const ClusterLayout& layout, Connector connector);

  // The URL contains a random user name and password, which the proxy requires. It must not appear
  // on a command line. Thread-safe.
  const std::string& get_url() const { return url_; }

 private:
  class Tunnel;

  const ClusterLayout& layout_;
  Connector connector_;
  std::string url_;
  // The value of the Proxy-Authorization header, without its scheme.
  std::string credentials_;
  // The connections whose request has not arrived, oldest first.
  std::list<Tunnel*> pending_tunnels_;
  // The authenticated ones.
  std::vector<std::weak_ptr<Tunnel>> tunnels_;
};

}  // namespace tidemark::etcd
