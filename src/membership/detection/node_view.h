#pragma once

#include "membership/detection/machine_host.h"
#include "membership/detection/pause_history.h"
#include "membership/planning/membership_options.h"

namespace tidemark::membership {

using namespace std::chrono_literals;

// The initial value of the time of an event that has not happened.
inline constexpr Duration kDistantPast = -24h;
inline constexpr Duration kTickInterval = 25ms;
// Formation and record distribution have the same fan-out, so they use the same links.
inline constexpr uint32_t kTreeFanOut = 8;

double to_seconds(Duration duration);
uint64_t to_milliseconds(Duration duration);

// In ascending order of strength.
enum class ExitEvidence : uint8_t {
  // The node may be running behind a firewall, and a member treats it as a silent node.
  refusal,
  // It has also sent a FIN, as a proxy can, or it has this node's host name. Its eviction starts at
  // once, but waits for its lease.
  fin,
  // This host's kernel or an authenticated successor shows the exit, which has ended the workers.
  proof,
};

// A member whose port refuses connections, or has another incarnation.
struct ExitSuspicion {
  // When that became known.
  Duration time{};
  ExitEvidence evidence = ExitEvidence::refusal;
};

// What one incarnation knows about its job, and the overlays that follow from that. Shared by the
// components of a MembershipMachine, which alone updates it.
struct NodeView {
  const MembershipOptions options;
  MachineHost& host;
  // The observed time, which does not advance while this process is paused or starved.
  Duration now{};
  // The newest record of a running job, or null.
  std::shared_ptr<const JobRecord> record;
  // When this incarnation adopted that record.
  Duration record_time{};
  // The job's epoch when this incarnation found it.
  Epoch first_epoch{};
  bool is_member = false;
  WorkerModes modes;
  // See ProtectionMonitor.
  bool has_unprotected_rank = false;
  std::map<NodeId, ExitSuspicion> exit_suspects;
  // The last time at which a firewall was seen to refuse connections.
  Duration firewall_time = kDistantPast;
  // The last time at which a message arrived from each node that was no member.
  std::map<NodeId, Duration> non_member_contact_times;
  PauseHistory pauses;
  // What shards and ranks take on this node.
  LoadCost load_cost;

  NodeId get_node() const { return options.self.node; }
  uint32_t get_node_count() const { return options.layout.host_indices.size(); }
  uint64_t get_version() const { return record ? record->version : 0; }
  // Returns 0 if `node` is not a member.
  uint64_t get_incarnation(NodeId node) const;
  bool has_member(const Member& member) const;
  std::set<NodeId> get_exit_suspects() const;
  void record_exit_suspect(NodeId node, ExitEvidence evidence);
  bool has_exit_evidence(NodeId node, ExitEvidence min_evidence) const;
  bool is_on_same_host(NodeId node) const;
  // If so, exit suspects may be running, and their copies must not be taken for lost.
  bool is_behind_firewall() const;
  // Whether this process precedes a drain of its node. A later one may join.
  bool is_drained() const;

  // Whether every rank could continue on another node now.
  bool is_job_restartable() const {
    return modes.has_restartable && !modes.has_non_restartable && !has_unprotected_rank;
  }
  Duration get_failure_timeout() const;
  // The failure timeout that applies once the job is known to be restartable.
  Duration get_restartable_failure_timeout() const;
  Duration get_lease_length() const { return get_restartable_failure_timeout() / 2; }
  // The silence after which a peer is probed.
  Duration get_suspicion_timeout() const;
  // In a large job, a node normally has contact with only a few of its peers.
  bool is_large_job() const;
  // The time that the first contact with a peer may take in addition to any timeout, because many
  // nodes may be connecting at once. Zero unless is_large_job().
  Duration get_contact_grace() const;

  // The following require `record`. Results contain neither this node nor duplicates.
  // The `distance` nearest members on each side, nearest first.
  std::vector<NodeId> get_ring_neighbours(size_t distance = 1) const;
  // The ring neighbours, and those in a second ring that visits the hosts in turn. The nodes of a
  // host fail together, so each needs a heartbeat partner on another one.
  std::set<NodeId> get_heartbeat_partners() const;
  // The parent and children in a tree of all members. Requires `is_member`.
  std::vector<NodeId> get_tree_neighbours() const;
  // Up to `max_count` members, evenly spaced around the ring.
  std::vector<NodeId> get_sample(size_t max_count) const;
  // A record that differs only in its version, proposer and configuration.
  JobRecord create_successor(Configuration configuration) const;

  // Sends `body` reliably. Requires that `node` is a member.
  void send_message(NodeId node, MessageBody body) const;
  // The same on a connection of its own, where it delays no other message.
  void send_bulk_message(NodeId node, MessageBody body) const;
  void send_datagram(NodeId node, MessageBody body) const;
  // Makes a later firewall between this host and that of the member `node` detectable.
  void monitor_firewall(NodeId node) const;
};

}  // namespace tidemark::membership
