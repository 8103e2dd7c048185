#pragma once

#include "membership/detection/node_view.h"

namespace tidemark::membership {

// The number of peers that stand for all members in a test for a majority.
inline constexpr size_t kMajoritySampleSize = 8;

// Probes a bounded set of members, directly and, once they are silent, through witnesses. Only a
// reply counts, because it proves that the link works in both directions.
class Prober {
 public:
  // Why a target's silence is not that of a slow first contact: an open connection is stalled, as
  // seen at the target's end or at this one.
  enum class StallEvidence : uint8_t { none, reported, observed };

  struct Target {
    // The last direct reply, or the time from which one has been expected.
    Duration reply_time{};
    bool has_replied = false;
    // The extension of the failure timeout while the probes may be waiting for a first contact.
    Duration grace{};
    // With any, only the witnesses need `grace`.
    StallEvidence stall_evidence = StallEvidence::none;
    // The first and last replies through a witness since the last direct one.
    std::optional<Duration> first_relay_time;
    Duration last_relay_time = kDistantPast;
    // The witness of the last of these replies.
    std::optional<NodeId> witness;
    // When a witness ended a silence on all paths, which therefore says nothing about the link.
    Duration return_time = kDistantPast;
    // The number of failed links that the target has reported.
    uint32_t failed_link_count = 0;

    Duration get_link_grace() const { return stall_evidence == StallEvidence::none ? grace : 0s; }
    Duration get_answer_time() const { return std::max(reply_time, last_relay_time); }
  };

  explicit Prober(const NodeView& view) : view_(view) {}

  // Starts to probe the member `node`, which has already been silent for `silence`. Has no effect
  // if it has already replied or if there are too many targets. A target without earlier silence
  // gets the contact grace.
  void add_target(NodeId node, Duration silence = 0s);
  void add_targets(const std::vector<NodeId>& nodes);
  // The link to the target `node` has been stalled for `silence`, or, with StallEvidence::none, is
  // making progress. Has no effect on a target without a contact grace.
  void set_stall_evidence(NodeId node, StallEvidence evidence, Duration silence = 0s);
  void remove_target(NodeId node) { targets_.erase(node); }
  void remove_targets_if(const std::function<bool(NodeId)>& predicate) {
    std::erase_if(targets_, [&](const auto& entry) { return predicate(entry.first); });
  }
  void clear_targets() { targets_.clear(); }
  // Adds the sample on which has_majority() is based.
  void add_sample();

  void send_due_probes();
  // Probes `nodes` in turn, at most one per tick, without making them targets.
  void probe_next_node(const std::vector<NodeId>& nodes);
  void handle_reply(NodeId node);
  void handle_relayed_reply(NodeId witness, const RelayedReply& reply);
  // Replies may have gone unread, so no target expires without another period of observation.
  void handle_pause();

  const std::map<NodeId, Target>& get_targets() const { return targets_; }
  // Returns the time since the last direct reply, or zero if `node` is not a target.
  Duration get_silence(NodeId node) const;
  bool is_silent(NodeId node) const { return get_silence(node) >= view_.get_suspicion_timeout(); }
  bool is_reachable(NodeId node) const;
  // Whether `target` keeps replying through witnesses. A peer that has just resumed may reply
  // through a witness first, so one reply does not suffice.
  bool is_reachable_by_witness(const Target& target) const;
  // Whether `node` is silent although it replies through witnesses or has replied before.
  bool has_link_evidence(NodeId node) const;
  std::vector<NodeId> get_reachable_sample() const;
  // Whether at least half of the sample, this node included, is reachable. The store decides
  // between two halves. Among three or more hosts, one host alone is no majority, because it cannot
  // commit, and most of the hosts are one, however few nodes they run.
  bool has_majority() const;
  // Whether a target has recently answered after its timeout, so that others may be about to.
  bool expects_reconnections() const { return view_.now < reconnection_deadline_; }

 private:
  void insert_target(NodeId node, Duration silence);
  // One member on each of up to kMajoritySampleSize other hosts. It is empty if the members are on
  // fewer than three hosts, or if each has its own.
  const std::vector<NodeId>& get_host_sample() const;
  std::vector<NodeId> find_witnesses() const;
  void send_final_probes();
  void record_return(const Target& target);

  const NodeView& view_;
  std::map<NodeId, Target> targets_;
  // The result of get_host_sample() for the record of this version.
  mutable uint64_t host_sample_version_ = 0;
  mutable std::vector<NodeId> host_sample_;
  Duration probe_time_ = kDistantPast;
  Duration final_probe_time_ = kDistantPast;
  Duration reconnection_deadline_{};
  uint64_t round_count_ = 0;
  Duration single_probe_time_ = kDistantPast;
  uint64_t single_probe_count_ = 0;
};

}  // namespace tidemark::membership
