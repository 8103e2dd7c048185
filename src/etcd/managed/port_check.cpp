#include "etcd/managed/port_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace tidemark::etcd {
namespace {

constexpr std::array kPorts{Port::discovery, Port::client, Port::peer};
// Covers two retransmissions of a SYN.
constexpr std::chrono::seconds kConnectTimeout{5};
// Bounds the number of sockets for a port whose packets are dropped.
constexpr std::chrono::milliseconds kMinOverlapInterval{500};

}  // namespace

void PortCheck::start_attempts(const std::set<NodePort>& ports) {
  const auto now = std::chrono::steady_clock::now();
  for (const NodePort& port : ports) {
    const auto attempt = attempt_times_.find(port);
    if (open_ports_.contains(port) ||
        (attempt != attempt_times_.end() && now - attempt->second < kMinOverlapInterval)) {
      continue;
    }
    attempt_times_[port] = now;
    connector_.connect_to_host(
        {layout_.get_host(port.first), layout_.get_port(port.first, port.second)}, kConnectTimeout,
        [this, port](const auto& socket) { record_attempt(port, socket.has_value()); });
  }
  const std::scoped_lock lock(mutex_);
  std::erase_if(failures_, [&](const auto& entry) { return !ports.contains(entry.first); });
}

void PortCheck::record_attempt(NodePort port, bool has_succeeded) {
  attempt_times_.erase(port);
  const std::scoped_lock lock(mutex_);
  if (has_succeeded) open_ports_.insert(port);
  if (open_ports_.contains(port)) {
    port_opened_.notify_all();
    failures_.erase(port);
    return;
  }
  Failures& failures = failures_[port];
  failures.duration = std::chrono::steady_clock::now() - failures.first_time;
  ++failures.count;
}

std::vector<std::string> PortCheck::describe_failures(unsigned min_count,
                                                      std::chrono::seconds min_duration) const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> descriptions;
  for (const auto& [port, failures] : failures_) {
    if (failures.count < min_count || failures.duration < min_duration) continue;
    descriptions.push_back(describe_port(port));
  }
  return descriptions;
}

std::optional<std::string> PortCheck::wait_for_ports(const std::set<NodePort>& ports,
                                                     std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  const auto is_open = [&](NodePort port) { return open_ports_.contains(port); };
  if (port_opened_.wait_for(lock, timeout, [&] { return std::ranges::all_of(ports, is_open); }))
    return std::nullopt;
  return describe_port(*std::ranges::find_if_not(ports, is_open));
}

std::string PortCheck::describe_port(NodePort port) const {
  return fmt::format(
      "etcd port {} of node {} on {} accepts no connection (see the firewall and --etcd-port)",
      layout_.get_port(port.first, port.second), to_index(port.first),
      layout_.get_host(port.first));
}

PortSurvey::PortSurvey(const ManagedEtcdOptions& options) : layout_(options) {
  for (const Port port : kPorts) listeners_.push_back(layout_.open_port(port));
}

std::vector<std::string> PortSurvey::find_blocked_ports(const std::vector<NodeId>& nodes) const {
  std::set<NodePort> ports;
  for (const NodeId node : nodes) {
    for (const Port port : kPorts) ports.emplace(node, port);
  }
  asio::io_context io_context;
  HostConnector connector(io_context);
  PortCheck check(layout_, connector);
  check.start_attempts(ports);
  io_context.run();
  return check.describe_failures(1, {});
}

}  // namespace tidemark::etcd
