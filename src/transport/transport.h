// Reliable messaging between the nodes of a job, encrypted with the keys of a TLS handshake.
#pragma once

#include <array>
#include <asio/io_context.hpp>
#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/identifiers.h"
#include "common/posix.h"

namespace tidemark {

struct NodeAddress {
  // A name or an IP address.
  std::string host;
  uint16_t port = 0;
};

// Derived from the job's secret and identifier.
using JobKey = std::array<unsigned char, 32>;
JobKey derive_job_key(const std::string& secret, const std::string& job_id);

// Binds and listens. An empty host means all interfaces, and port 0 any port. Closed on exec.
FileDescriptor open_listener(const NodeAddress& address);
uint16_t get_listener_port(const FileDescriptor& listener);

// One incarnation of a node.
struct Peer {
  NodeId node{};
  uint64_t incarnation = 0;
  auto operator<=>(const Peer&) const = default;  // NOLINT(modernize-use-nullptr)
};

enum class Service : uint8_t { protocol, membership, snapshot, stencil, diagnosis };

enum class Lane : uint8_t {
  // In order, and never behind bulk data.
  control,
  // In any order, over several connections that other threads serve.
  bulk,
};

struct TransportOptions {
  Peer self;
  // Indexed by NodeId.
  std::vector<NodeAddress> addresses;
  JobKey key{};
  // Connections per peer for Lane::bulk, and threads that serve all of them.
  unsigned bulk_stream_count = 2;
  unsigned bulk_thread_count = 2;
  // Idle connections are closed beyond this number, which is at least 8.
  unsigned max_connection_count = 768;
  // If false, TLS only authenticates the peer of a new connection, and frames travel in plaintext
  // with checksums. That saves the processor time of AES-GCM, but lets a host on the path read and
  // change messages, so it suits only a trusted fabric. See journal/decisions/encryption.md.
  bool is_encrypted = true;
  // If not empty, the IP address of this node that carries its messages. A peer that connects to
  // another address is redirected to this one, so only the node itself needs to know it.
  std::string network_address;
  // A job of over 32 nodes waits at least this long for a peer that has received a handshake.
  std::chrono::milliseconds failure_timeout{};
};

// A peer that has not acknowledged a message, on some lane.
struct StalledLink {
  Peer peer;
  // Time since the oldest such message was sent or that lane last made progress, whichever is less.
  // Progress is any byte from the peer on that lane, or a limited number of new connections.
  std::chrono::steady_clock::duration duration{};
  // The incarnation seems gone: after an earlier contact, its control connection is closed and its
  // port refuses new ones, or another incarnation answers there.
  bool is_gone = false;
  // Its port refuses connections, with or without an earlier contact.
  bool is_refused = false;
  // It refuses them although a bulk connection is open. An exit would have closed that one, whereas
  // a firewall resets only the connections that carry packets.
  bool is_filtered = false;
  // The control connection is open, so the stall is not a slow first contact.
  bool is_connected = false;
  // It is gone, and no firewall explains that: another incarnation answers, or the peer has sent a
  // FIN since the last handshake. A running transport closes its connections with a reset.
  bool has_exited = false;
  // It is gone, and this kernel confirms the exit of the process that its handshake has named.
  bool has_process_exited = false;
};

struct TransportStatistics {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t sent_message_count = 0;
  uint64_t received_message_count = 0;
  // Connections that are open or being dialed now.
  uint64_t connection_count = 0;
  // Completed handshakes.
  uint64_t session_count = 0;
  // Connections closed for a failed authentication or a malformed frame.
  uint64_t rejected_connection_count = 0;
};

// The messages on Lane::bulk, to all peers together.
struct BulkLoad {
  // Queued or unacknowledged.
  uint64_t backlog_bytes = 0;
  // Those that no connection has begun to write.
  uint64_t unsent_bytes = 0;
  // The estimated capacity of the node's link, or 0 until enough has been sent.
  double bytes_per_second = 0;
};

// Connects on demand. While both incarnations live, delivers each message exactly once, also
// across connection resets. All functions are called, and all handlers run, on the one thread that
// runs `io_context`.
class Transport {
 public:
  using Handler = std::function<void(Peer source, Bytes message)>;

  // Accepts connections on a duplicate of `listener`.
  Transport(asio::io_context& io_context, const FileDescriptor& listener, TransportOptions options);
  // A secondary transport shares the port of `primary`, and nothing else. It exchanges messages
  // with the secondary transports of its peers, and leaves the warnings about unreachable peers to
  // `primary`. The event loop of `primary` may have another thread, but does not run during this
  // call or after the destructor.
  Transport(asio::io_context& io_context, Transport& primary, TransportOptions options);
  // Called after `io_context` has stopped for good.
  ~Transport();

  // Messages for a service without a handler are dropped.
  void set_handler(Service service, Handler handler);

  // Queues the concatenation of `pieces`, and keeps them until the peer acknowledges it. Control
  // messages that one handler queues for a peer leave in one system call. A message may have
  // any size. The destination may be this node itself.
  void send_message(Peer destination, Service service, Lane lane, std::vector<Bytes> pieces);
  // Sends a small message to whichever incarnation listens at `node`, at most once. It is dropped
  // if a connection attempt fails or is pending with many such messages, and never counts as a
  // stalled link. It may overtake other messages.
  void send_datagram(NodeId node, Service service, Bytes message);
  // Opens the connection of Lane::control ahead of a message, or makes an open one the last to be
  // evicted. A failed attempt is not repeated, and never counts as a stalled link.
  void connect_peer(Peer peer);
  // If datagrams for `node` are waiting for a connection, starts the next attempt now. That
  // replaces the latest attempt, so calls must be rare or a round trip apart.
  void redial_node(NodeId node);
  // Writes the queued control messages and datagrams now. Without this call they leave when a
  // handler of this class returns, or else after one more poll of the event loop.
  void flush_messages();
  // For an event loop that calls flush_messages() itself before it sleeps. The messages of several
  // handlers can then share a frame and a system call.
  void disable_automatic_flushes();
  // Drops all state and queued messages of an incarnation that has left the job for good. Its
  // datagrams still arrive. Later messages to it and from it are dropped.
  void retire_peer(Peer peer);

  std::vector<StalledLink> get_stalled_links() const;
  BulkLoad get_bulk_load() const;
  TransportStatistics get_statistics() const;

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tidemark
