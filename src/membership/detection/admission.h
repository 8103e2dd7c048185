#pragma once

#include "membership/detection/prober.h"
#include "membership/detection/speed_test.h"

namespace tidemark::membership {

// An incarnation outside a running job asks to join it. It must first stay in contact, without a
// pause, for a time that doubles with each eviction of its node, so a node that keeps failing soon
// stops interrupting the job. It must also have reached every member, and have exchanged a large
// message with a sample of them.
// All functions require the view to have a record.
class Admission {
 public:
  Admission(const NodeView& view, Prober& prober, SpeedTest& speed_test)
      : view_(view), prober_(prober), speed_test_(speed_test) {}

  void handle_tick(bool was_paused);
  // A message from a member of the recorded job has arrived.
  void handle_contact() { has_contact_ = true; }

  void handle_large_reply(const Member& source) { large_reply_senders_.insert(source); }

  // Whether this process has ever been in contact with the job.
  bool has_contact() const { return has_contact_ || view_.options.eviction_count > 0; }
  // Whether the peer of `stall` is taken to have exited, and not to be behind a firewall.
  bool indicates_exit(const LinkStall& stall) const;
  // Whether every copy of a shard of the recorded job was on an exit suspect before this process
  // had contact.
  bool is_job_lost() const;
  // Returns this node's result if the recorded job does not answer, or has been lost since.
  std::optional<JobResult> get_start_result() const;
  std::vector<NodeId> get_unreachable_nodes() const;

 private:
  EvictionHistory get_history() const;
  Duration get_back_off() const;
  // The round trip that this node needs, if it has withdrawn for a slow link.
  std::optional<Duration> get_max_probe_time() const;
  // Whether this node has been drained, or has withdrawn and may still be pausing or slow.
  bool is_quarantined() const;
  bool would_add_copy() const;
  // A shard whose replicas tell whether the job's data still exists.
  ShardId get_observed_shard() const;
  void monitor_replica(NodeId node);
  bool is_in_contact(NodeId node) const;
  void test_links();
  // Whether `node` is in the sample, and has not yet answered a LargeProbe.
  bool lacks_large_reply(NodeId node) const;
  void send_due_large_probes();
  // Returns an error if this node has had contact and the job's nodes have since exited.
  std::optional<JobResult> get_loss_result() const;

  const NodeView& view_;
  Prober& prober_;
  SpeedTest& speed_test_;
  bool has_contact_ = false;
  // The silent replicas of the observed shard that have been sent a reliable message.
  std::set<Member> silent_replicas_;
  // The members that have replied and are no longer probed.
  std::set<Member> tested_members_;
  std::set<Member> large_reply_senders_;
  std::map<NodeId, Duration> large_probe_times_;
  std::optional<Duration> start_time_;
  Duration unstable_time_{};
  Duration request_time_ = kDistantPast;
};

}  // namespace tidemark::membership
