#pragma once

#include <optional>

#include "membership/detection/prober.h"

namespace tidemark::membership {

// A member's observations of its peers. Normally it only exchanges heartbeats with up to four
// neighbours; see NodeView::get_heartbeat_partners(). A silent neighbour or a stalled link starts
// an investigation, in which it probes the suspects, the nodes that share shards with them, and a
// sample of the members. In a large job, a failed node is left to its ring neighbours. Its other
// peers only check their stalled links, with their own ring neighbours as witnesses, and so open no
// connection to a running node.
class FailureDetector {
 public:
  FailureDetector(const NodeView& view, Prober& prober) : view_(view), prober_(prober) {}

  // `stalls` are those of members. `elapsed` is the time by which the view has just advanced.
  void handle_tick(const std::vector<LinkStall>& stalls, Duration elapsed);
  // The view has a new record.
  void handle_record();
  // The incarnation on `node` has left the job.
  void remove_peer(NodeId node);
  void handle_heartbeat(NodeId source);
  // The protocol thread of `source` is busy, so its back-pressure is no fault of the link.
  void handle_busy_reply(NodeId source);
  void handle_relayed_probe(NodeId witness, const RelayedProbe& probe);
  void handle_stall_report(NodeId source, const StallReport& report);
  void handle_large_probe(NodeId source);
  void handle_large_reply() { ++large_reply_count_; }
  // Chooses the prober's targets. With `needs_sample`, it has some even if nothing is suspect.
  void update_targets(bool needs_sample);

  // The part of a peer's silence that is ignored: none for a neighbour whose heartbeats have begun.
  Duration get_grace(NodeId node) const;
  // Peers that this node cannot reach or that cannot reach it.
  std::set<NodeId> get_failed_links() const;
  // The number of failed links, and of links that either end has long seen stalled.
  uint32_t count_impaired_links() const;
  // The count that `node` has last reported for itself, or 1.
  uint32_t get_reported_link_count(NodeId node) const;
  // How long each link has made no progress, apart from the time in which its peer was busy.
  const std::map<NodeId, Duration>& get_stalls() const { return stalls_; }
  // The lowest member that is not silent, an exit suspect or in `excluded`, or else this node.
  NodeId get_coordinator(const std::set<NodeId>& excluded = {}) const;

 private:
  void send_due_heartbeats();
  bool has_recent_stall_report() const;
  void send_due_large_probes();
  void send_large_probes();
  void check_large_replies();
  // The reachable peers whose links have been stalled for longer than back-pressure explains.
  std::vector<NodeId> find_long_stalls() const;
  // Each peer for which there is direct evidence of a failure, with its silence.
  std::map<NodeId, Duration> find_suspects() const;
  Duration limit_silence(Duration silence) const;
  void check_stalled_links();
  void check_links_without_investigation();
  void add_replica_partners(const std::map<NodeId, Duration>& suspects);
  void add_ring_successors();

  const NodeView& view_;
  Prober& prober_;
  // When each partner's last heartbeat arrived.
  std::map<NodeId, Duration> heartbeat_times_;
  std::set<NodeId> contacted_neighbours_;
  std::map<NodeId, Duration> stalls_;
  // The stalls of open connections that have reached the suspicion timeout.
  std::map<NodeId, Duration> established_stalls_;
  // When each peer last reported, through a witness, that it cannot reach this node.
  std::map<NodeId, Duration> link_report_times_;
  // The same, for the reports of a stalled connection.
  std::map<NodeId, Duration> stall_report_times_;
  // When each peer last sent a StallReport that is no reply, and the count in its last one.
  std::map<NodeId, Duration> long_stall_report_times_;
  std::map<NodeId, uint32_t> reported_link_counts_;
  // When the last StallReport arrived from any peer, replies included.
  Duration last_stall_report_time_ = kDistantPast;
  // When the current series of such reports began, or last caused large probes.
  Duration large_probe_delay_start_time_{};
  Duration large_probe_time_ = kDistantPast;
  std::optional<Duration> large_reply_deadline_;
  size_t large_reply_count_ = 0;
  Duration send_time_ = kDistantPast;
};

}  // namespace tidemark::membership
