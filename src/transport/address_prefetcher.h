#pragma once

#include <memory>

#include "transport/transport.h"

namespace tidemark {

// Fills the AddressCache with the addresses of all hosts, on its own thread. Two nodes may first
// connect in a recovery, when the name server or the network of the host names is unreachable.
// All nodes together make at most about 1,000 queries per second.
class AddressPrefetcher {
 public:
  explicit AddressPrefetcher(TransportOptions options);
  ~AddressPrefetcher();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tidemark
