// An exchange is one TLS connection with one JSON message in each direction, which has the
// sender's NodeStatus and the address that it has selected with --network.
#include "etcd/managed/discovery.h"

#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <future>
#include <list>
#include <nlohmann/json.hpp>
#include <thread>

#include "etcd/managed/connect_proxy.h"
#include "transport/tls_socket.h"

namespace tidemark::etcd {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberIdentity, node, nonce)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterMember, identity, id, is_learner)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterView, cluster_id, raft_index, members)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EndedJob, cluster_id, version, exit_status)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeStatus, identity, proposal, view, job_version,
                                   has_complete_log, announced_learner_id, had_complete_log,
                                   pending_removals, live_evicted_members, is_exiting,
                                   is_member_hung, previous_job, has_member, returned_version,
                                   is_sole_survivor, restoring_identity, is_final)

namespace {

using std::chrono::milliseconds;
using std::chrono::steady_clock;
using transport::Socket;
using transport::TlsRole;
using transport::TlsSocket;

constexpr size_t kMaxAcceptedCount = 128;
constexpr size_t kBatchSize = 256;
// The interval doubles while the view does not change.
constexpr milliseconds kMinGossipInterval{50};
constexpr milliseconds kMaxGossipIntervalWithoutView{500};
constexpr milliseconds kMaxGossipInterval{5000};
// A member that is starting refuses connections too.
constexpr unsigned kBlockedPortFailureCount = 3;
constexpr std::chrono::seconds kBlockedPortDuration{7};

// Keeps `socket` alive until `handler` has been called, which is at `deadline` at the latest.
void receive_message_until(const std::shared_ptr<TlsSocket>& socket,
                           steady_clock::time_point deadline, const TlsSocket::Handler& handler) {
  const auto timer =
      std::make_shared<asio::steady_timer>(socket->get_socket().get_executor(), deadline);
  timer->async_wait([socket](asio::error_code error) { socket->get_socket().close(error); });
  socket->receive_message([socket, timer, handler](const std::optional<std::string>& message) {
    timer->cancel();
    handler(message);
  });
}

}  // namespace

struct Discovery::Implementation {
  using StatusHandler = std::function<void(std::optional<NodeStatus>)>;

  Implementation(const ClusterLayout& layout, const JobKey& key, ClusterState& state)
      : layout(layout), tls_context(key, "etcd discovery"), state(state) {
    accept_connections(io_context, layout.open_port(Port::discovery),
                       [this](Socket socket) { serve_connection(std::move(socket)); });
    schedule_gossip(milliseconds(0));
    thread = std::jthread([this] { io_context.run(); });
  }
  ~Implementation() { io_context.stop(); }

  std::string encode_status(const NodeStatus& status) const {
    return nlohmann::json{{"status", status}, {"network_address", layout.get_network_address()}}
        .dump();
  }

  // Returns the status in `message`, after merging it, or nothing if it is malformed.
  std::optional<NodeStatus> merge_status(const std::string& message) {
    NodeStatus status;
    std::string network_address;
    try {
      const nlohmann::json fields = nlohmann::json::parse(message);
      fields.at("status").get_to(status);
      fields.at("network_address").get_to(network_address);
    } catch (const nlohmann::json::exception&) {
      return std::nullopt;
    }
    // A node that was started with a longer node list may name nodes that are unknown here.
    for (const auto& identities :
         {std::vector{status.identity}, status.proposal, status.view.get_identities()}) {
      for (const MemberIdentity& identity : identities) {
        if (to_index(identity.node) >= layout.get_nodes().size()) return std::nullopt;
      }
    }
    if (!state.check_same_run(status)) return std::nullopt;
    connector.set_network_address(layout.get_host(status.identity.node), network_address);
    state.record_contact(status);
    if (!status.is_exiting || state.get_status().view.is_known()) state.merge_view(status.view);
    state.merge_announced_learner(status.announced_learner_id);
    state.merge_proposal(status.proposal);
    if (state.get_status().view.raft_index != gossiped_raft_index) accelerate_gossip();
    return status;
  }

  void serve_connection(Socket connection) {
    if (accepted_sockets.size() == kMaxAcceptedCount) {
      // A peer without the key gets no answer, so its connections exclude no node.
      const auto victim = std::ranges::find_if(
          accepted_sockets, [](const auto& socket) { return !socket->has_answered(); });
      if (victim == accepted_sockets.end()) return;
      asio::error_code ignored_error;
      (*victim)->get_socket().close(ignored_error);
      accepted_sockets.erase(victim);
    }
    const auto socket =
        std::make_shared<TlsSocket>(std::move(connection), tls_context, TlsRole::server);
    accepted_sockets.push_back(socket);
    receive_message_until(socket, steady_clock::now() + kExchangeTimeout,
                          [this, socket](const auto& request) {
                            accepted_sockets.remove(socket);
                            if (request) answer_request(*socket, *request);
                          });
  }

  void answer_request(TlsSocket& socket, const std::string& request) {
    if (merge_status(request)) socket.send_message(encode_status(state.get_status()));
  }

  // Calls `on_status` exactly once.
  void start_exchange(NodeId node, const StatusHandler& on_status) {
    const auto start_time = steady_clock::now();
    const auto peer_address = std::make_shared<asio::ip::address>();
    const auto on_response = [=, this](const std::optional<std::string>& response) {
      std::optional<NodeStatus> status = response ? merge_status(*response) : std::nullopt;
      // A name may also have an address that every host has, such as that of docker0.
      if (status && layout.get_host(status->identity.node) != layout.get_host(node) &&
          connector.reject_address(layout.get_host(node), *peer_address)) {
        return start_exchange(node, on_status);
      }
      if (status && status->identity.node != node) status.reset();
      state.record_probe(node,
                         {.start_time = start_time,
                          .identity = status ? std::optional(status->identity) : std::nullopt,
                          .is_member_hung = status && status->is_member_hung,
                          .has_timed_out = steady_clock::now() - start_time >= kExchangeTimeout});
      on_status(status);
    };
    const auto on_connect = [=, this](std::optional<Socket> connection) {
      if (!connection) return on_response(std::nullopt);
      asio::error_code ignored_error;
      *peer_address = connection->remote_endpoint(ignored_error).address();
      const auto socket =
          std::make_shared<TlsSocket>(std::move(*connection), tls_context, TlsRole::client);
      socket->send_message(encode_status(state.get_status()));
      receive_message_until(socket, start_time + kExchangeTimeout, on_response);
    };
    connector.connect_to_host({layout.get_host(node), layout.get_port(node, Port::discovery)},
                              kExchangeTimeout, on_connect);
  }

  // Returns a handler that passes a connection to `handler` only if the view lists the members of
  // this node and of `node`. A member that VoterPair has restarted has no record of removals, and
  // would vote for a removed member. The exchange follows the connection, so the view is at least
  // as recent as that with which the connected process was started.
  HostConnector::Handler add_membership_check(NodeId node, const HostConnector::Handler& handler) {
    return [=, this](std::optional<Socket> connection) {
      if (!connection) return handler(std::nullopt);
      const auto socket = std::make_shared<Socket>(std::move(*connection));
      start_exchange(node, [=, this](const std::optional<NodeStatus>& peer_status) {
        if (!peer_status) return handler(std::nullopt);
        const NodeStatus status = state.get_status();
        const std::vector<MemberIdentity> members = status.view.get_identities();
        const bool are_listed = contains_element(members, status.identity) &&
                                contains_element(members, peer_status->identity);
        if (status.view.is_known() && !are_listed) return handler(std::nullopt);
        handler(std::move(*socket));
      });
    };
  }

  void connect_to_member(NodeId node, uint16_t port, HostConnector::Handler handler) {
    // A job on two hosts never removes a member.
    if (port == layout.get_port(node, Port::peer) && !layout.has_voter_pair()) {
      handler = add_membership_check(node, handler);
    }
    const auto connect = [=, this](const std::optional<NodeStatus>& /*status*/) {
      if (needs_network_address(node)) return handler(std::nullopt);
      connector.connect_to_host({layout.get_host(node), port}, kExchangeTimeout, handler);
    };
    if (needs_network_address(node)) return start_exchange(node, connect);
    connect(std::nullopt);
  }

  bool needs_network_address(NodeId node) const {
    return !layout.get_network_address().empty() &&
           !connector.is_network_address_known(layout.get_host(node));
  }

  void accelerate_gossip() {
    gossiped_raft_index = state.get_status().view.raft_index;
    gossip_interval = kMinGossipInterval;
    if (gossip_timer.expiry() > std::chrono::steady_clock::now() + gossip_interval) {
      schedule_gossip(gossip_interval);
    }
  }

  void poll_node(NodeId node, milliseconds interval) {
    const auto now = std::chrono::steady_clock::now();
    if (now < poll_times[node] + interval) return;
    poll_times[node] = now;
    start_exchange(node, [](const std::optional<NodeStatus>&) {});
  }

  void schedule_gossip(milliseconds delay) {
    gossip_timer.expires_after(delay);
    gossip_timer.async_wait([this](asio::error_code error) {
      if (error) return;
      for (const NodeId peer : gossip_peers.select_peers()) {
        start_exchange(peer, [this, peer](const std::optional<NodeStatus>& status) {
          if (!status) gossip_peers.replace_peer(peer);
        });
      }
      schedule_gossip(gossip_interval);
      const bool has_view = state.get_status().view.is_known();
      gossip_interval = std::min(2 * gossip_interval,
                                 has_view ? kMaxGossipInterval : kMaxGossipIntervalWithoutView);
    });
  }

  const ClusterLayout& layout;
  const transport::TlsContext tls_context;
  ClusterState& state;
  GossipPeers gossip_peers{layout.get_nodes(), layout.get_self()};
  uint64_t gossiped_raft_index = 0;
  milliseconds gossip_interval = kMinGossipInterval;
  std::map<NodeId, std::chrono::steady_clock::time_point> poll_times;
  asio::io_context io_context;
  // The connections whose request has not arrived, oldest first.
  std::list<std::shared_ptr<TlsSocket>> accepted_sockets;
  HostConnector connector{io_context};
  PortCheck port_check{layout, connector};
  ConnectProxy proxy{io_context, layout, std::bind_front(&Implementation::connect_to_member, this)};
  asio::steady_timer gossip_timer{io_context};
  std::jthread thread;
};

Discovery::Discovery(const ClusterLayout& layout, const JobKey& key, ClusterState& state)
    : implementation_(std::make_unique<Implementation>(layout, key, state)) {}

Discovery::~Discovery() = default;

const std::string& Discovery::get_proxy_url() const { return implementation_->proxy.get_url(); }

StatusMap Discovery::exchange_statuses(const std::vector<NodeId>& nodes) {
  StatusMap statuses;
  for (size_t first = 0; first < nodes.size(); first += kBatchSize) {
    std::vector<std::future<std::optional<NodeStatus>>> futures;
    for (size_t index = first; index < std::min(first + kBatchSize, nodes.size()); ++index) {
      const auto promise = std::make_shared<std::promise<std::optional<NodeStatus>>>();
      futures.push_back(promise->get_future());
      asio::post(implementation_->io_context, [this, promise, node = nodes[index]] {
        implementation_->start_exchange(node, [promise](const std::optional<NodeStatus>& status) {
          promise->set_value(status);
        });
      });
    }
    for (auto& future : futures) {
      if (const auto status = future.get()) statuses.emplace(status->identity.node, *status);
    }
  }
  return statuses;
}

void Discovery::accelerate_gossip() {
  Implementation* implementation = implementation_.get();
  asio::post(implementation->io_context, [implementation] { implementation->accelerate_gossip(); });
}

void Discovery::poll_nodes(std::vector<NodeId> nodes, milliseconds interval) {
  Implementation* implementation = implementation_.get();
  asio::post(implementation->io_context, [implementation, nodes = std::move(nodes), interval] {
    for (const NodeId node : nodes) implementation->poll_node(node, interval);
  });
}

std::vector<std::string> Discovery::poll_blocked_ports(std::set<NodePort> ports) {
  PortCheck& check = implementation_->port_check;
  asio::post(implementation_->io_context,
             [&check, ports = std::move(ports)] { check.start_attempts(ports); });
  return check.describe_failures(kBlockedPortFailureCount, kBlockedPortDuration);
}

std::optional<std::string> Discovery::wait_for_ports(const std::set<NodePort>& ports,
                                                     milliseconds timeout) {
  PortCheck& check = implementation_->port_check;
  asio::post(implementation_->io_context, [&check, ports] { check.start_attempts(ports); });
  return check.wait_for_ports(ports, timeout);
}

}  // namespace tidemark::etcd
