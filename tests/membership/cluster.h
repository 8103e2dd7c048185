#pragma once

#include <functional>
#include <random>

#include "membership/layouts.h"
#include "membership/machine/membership_machine.h"

namespace tidemark::membership {

struct ClusterOptions {
  JobLayout layout;
  uint64_t seed = 1;
  std::optional<std::chrono::milliseconds> failure_timeout = 2s;
  std::chrono::milliseconds start_timeout = 10s;
  // Whether workers report that they are restartable as soon as they start.
  bool is_restartable = true;
  // Whether an evicted node starts a new incarnation.
  bool rejoins = true;
  // The first message between two nodes that have been out of contact for 30 s takes up to this
  // long.
  Duration max_contact_delay{};
  bool is_resuming = false;
  // Whether moving ranks take their checkpoints.
  bool are_moves_completed = true;
  // If it is not empty, ranks cannot move, for this reason.
  std::string move_obstacle;
  // These nodes refuse all joining replicas that they may.
  std::set<uint32_t> small_nodes;
  // Unless it is 0, they accept up to this many shards.
  uint64_t small_node_shard_count = 0;
  // Their argument `has_low_limit` of can_refuse_copies().
  bool have_small_nodes_low_limits = true;
};

enum class StoreState { available, failing, hung, delaying_swaps, restoring };

// The history of one node across its incarnations.
struct NodeHistory {
  std::shared_ptr<const Configuration> configuration;
  std::optional<JobResult> result;
  Duration remaining_lease_at_result{};
  bool is_end_final = false;
  unsigned eviction_count = 0;
  unsigned resignation_count = 0;
  uint64_t message_count = 0;
  // Sent, as opposed to deltas.
  uint64_t whole_record_count = 0;
};

struct InstalledRecord {
  Duration time{};
  std::shared_ptr<const JobRecord> record;
};

// Runs MembershipMachines on a seeded model of the transport, the store and the node. Fails the
// current test if a node adopts anything but the installed configurations, in order, or if a
// configuration takes a shard from a replica that was not in-sync, or evicts a node that has a
// lease, or if all members enter an epoch while a node that has withdrawn from it has one.
class Cluster {
 public:
  explicit Cluster(ClusterOptions options);
  ~Cluster();

  // Replaces a running incarnation like a new process.
  void start_node(uint32_t index);
  // Starts all nodes, and runs until they are members.
  void start_job();
  // The node's port refuses connections.
  void kill_node(uint32_t index);
  // The node falls silent for good.
  void destroy_node(uint32_t index);
  void pause_node(uint32_t index, Duration duration);
  // Like pause_node(), but the node is waiting for a core.
  void starve_node(uint32_t index, Duration duration);
  // With `is_rejecting`, connection attempts are refused instead of ignored.
  void block_link(uint32_t source, uint32_t destination, bool is_rejecting = false);
  void isolate_nodes(const std::set<uint32_t>& indices, bool is_rejecting = false);
  // A proxy closes the connections between the two nodes with a FIN, and refuses new ones.
  void close_link(uint32_t first, uint32_t second);
  void heal_links();
  // The protocol keeps sending from `source` to `destination`.
  void require_link(uint32_t source, uint32_t destination);
  // Reports an open connection as stalled although membership messages pass.
  void set_congestion(uint32_t source, uint32_t destination, bool is_congested);
  // Datagrams between the two nodes are lost, like those that wait for a connection of their own.
  void drop_datagrams(uint32_t first, uint32_t second) {
    datagramless_links_.insert(std::minmax(first, second));
  }
  // Datagrams of more than `size` bytes to the node are lost.
  void limit_datagram_size(uint32_t index, size_t size) { max_datagram_sizes_[index] = size; }
  // A datagram of more than 1,500 bytes from `source` to `destination` blocks that link for good,
  // as a lost segment blocks a TCP connection.
  void drop_large_packets(uint32_t source, uint32_t destination) {
    small_packet_links_.emplace(source, destination);
  }
  // Each way, the node's link passes only `bytes_per_second`. 0 removes that limit.
  void throttle_link(uint32_t index, double bytes_per_second) {
    link_limits_[index] = bytes_per_second;
  }
  // Each way, datagrams and bulk messages of the node take this much longer.
  void set_latency(uint32_t index, Duration latency) { latencies_[index] = latency; }
  // The protocol has a backlog that leaves at this rate, whatever the link passes.
  void set_slow_backlog(uint32_t index, double bytes_per_second) {
    backlog_rates_[index] = bytes_per_second;
  }
  // A failing store takes some swaps without saying so, and a hung one completes calls later.
  void set_store_state(StoreState state) { store_state_ = state; }
  void disconnect_store(uint32_t index);

  void run_for(Duration duration);
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout);

  Duration get_time() const { return now_; }
  bool is_running(uint32_t index) const;
  // Whether the node has a rank, and a lease that lets its worker run.
  bool has_lease(uint32_t index) const;
  MembershipMachine& get_machine(uint32_t index);
  const NodeHistory& get_history(uint32_t index) const { return histories_.at(index); }
  const std::vector<InstalledRecord>& get_records() const { return records_; }
  const Configuration& get_configuration() const { return records_.back().record->configuration; }
  // The nodes that the newest configuration lacks.
  std::set<uint32_t> get_absent_nodes() const;
  // Whether the members are exactly the running nodes, and all run the newest epoch without copies.
  bool is_settled() const;
  const std::vector<std::string>& get_warnings() const { return warnings_; }
  uint64_t get_store_call_count() const { return store_call_count_; }
  // The pairs of nodes between which any message has been sent.
  size_t get_link_count() const { return contacts_.size(); }
  size_t count_peers(uint32_t index) const;
  void set_max_contact_delay(Duration delay) { options_.max_contact_delay = delay; }

 private:
  class Node;
  using Link = std::pair<uint32_t, uint32_t>;

  struct Contact {
    Duration ready_time{};
    Duration last_time = kDistantPast;
  };

  // Records the use of a link, and returns how long its messages still wait for the first contact.
  Duration use_link(uint32_t source, uint32_t destination);
  void schedule_event(Duration delay, std::function<void()> action);
  Duration draw_duration(Duration min, Duration max);
  void start_incarnation(uint32_t index, unsigned eviction_count,
                         NetworkFault network_fault = NetworkFault::none);
  StoreResult execute_store_call(const std::shared_ptr<const JobRecord>& proposal);
  bool refuses_copies(const Configuration& configuration, NodeId node,
                      bool has_refused_placement) const;
  // Checks the leases of the nodes that `record` lacks.
  void verify_fencing(const JobRecord& record) const;

  ClusterOptions options_;
  std::mt19937_64 random_;
  Duration now_{};
  // Events of equal time run in the order of their insertion.
  std::multimap<Duration, std::function<void()>> events_;
  std::vector<std::shared_ptr<Node>> nodes_;
  std::vector<NodeHistory> histories_;
  std::vector<bool> is_destroyed_;
  // The value says whether the link rejects connections.
  std::map<Link, bool> blocked_links_;
  std::set<Link> closed_links_;
  std::set<Link> datagramless_links_;
  std::set<Link> small_packet_links_;
  std::map<uint32_t, size_t> max_datagram_sizes_;
  std::map<uint32_t, double> link_limits_;
  std::map<uint32_t, double> backlog_rates_;
  std::map<uint32_t, Duration> latencies_;
  std::multimap<uint32_t, uint32_t> required_links_;
  std::map<Link, Contact> contacts_;
  std::map<Link, Duration> congestion_times_;
  StoreState store_state_ = StoreState::available;
  std::set<uint32_t> storeless_nodes_;
  std::vector<InstalledRecord> records_;
  std::vector<std::string> warnings_;
  uint64_t store_call_count_ = 0;
};

}  // namespace tidemark::membership
