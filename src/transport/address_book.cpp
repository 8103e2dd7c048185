#include "transport/address_book.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "transport/address_cache.h"

namespace tidemark::transport {
namespace {

constexpr std::chrono::seconds kResolutionInterval{1};
constexpr std::chrono::seconds kWarningInterval{30};

void order_endpoints(Route& route) {
  if (route.redirection) {
    std::erase(route.endpoints, *route.redirection);
    route.endpoints.insert(route.endpoints.begin(), *route.redirection);
    return;
  }
  std::stable_partition(route.endpoints.begin(), route.endpoints.end(),
                        [&](const Endpoint& other) { return other == route.confirmed_endpoint; });
}

void fill_from_cache(Route& route, const NodeAddress& address) {
  const HostAddresses cached = get_address_cache().get_addresses(address.host);
  if (route.endpoints.empty()) {
    for (const auto& resolved : cached.resolved_addresses) {
      route.endpoints.emplace_back(resolved, address.port);
    }
  }
  if (cached.network_address) route.redirection.emplace(*cached.network_address, address.port);
  order_endpoints(route);
}

}  // namespace

const Route& AddressBook::get_route(NodeId node, bool may_be_stale) {
  Route& route = routes_[node];
  if (!route.confirmed_endpoint && !route.redirection) {
    fill_from_cache(route, addresses_.at(to_index(node)));
  }
  if ((may_be_stale || route.endpoints.empty()) && !route.is_resolving &&
      Clock::now() >= route.next_resolution_time) {
    resolve_route(node, route);
  }
  return route;
}

void AddressBook::confirm_endpoint(NodeId node, const Endpoint& endpoint) {
  Route& route = routes_[node];
  route.confirmed_endpoint = endpoint;
  order_endpoints(route);
}

bool AddressBook::redirect_route(NodeId node, const Endpoint& endpoint) {
  Route& route = routes_[node];
  if (std::exchange(route.redirection, endpoint) == endpoint) return false;
  order_endpoints(route);
  return true;
}

void AddressBook::report_problem(NodeId node, const std::string& problem) {
  if (routes_[node].is_absent || Clock::now() < next_warning_time_) return;
  next_warning_time_ = Clock::now() + kWarningInterval;
  const NodeAddress& address = addresses_.at(to_index(node));
  spdlog::warn("cannot connect to node {} (host '{}', port {}): {}", to_index(node), address.host,
               address.port, problem);
}

void AddressBook::resolve_route(NodeId node, Route& route) {
  using Resolver = asio::ip::tcp::resolver;
  const NodeAddress& address = addresses_.at(to_index(node));
  std::error_code parse_error;
  const asio::ip::address literal = asio::ip::make_address(address.host, parse_error);
  if (!parse_error) {
    route.endpoints = {{literal, address.port}};
    route.next_resolution_time = TimePoint::max();
    return order_endpoints(route);
  }
  route.is_resolving = true;
  resolver_.async_resolve(
      address.host, std::to_string(address.port), Resolver::numeric_service,
      [this, node, &route](const std::error_code& error, const Resolver::results_type& results) {
        route.is_resolving = false;
        route.next_resolution_time = Clock::now() + kResolutionInterval;
        if (error) return report_problem(node, "name resolution failed: " + error.message());
        route.endpoints.assign(results.begin(), results.end());
        order_endpoints(route);
      });
}

}  // namespace tidemark::transport
