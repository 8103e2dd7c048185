#pragma once

#include "simulator/network.h"

namespace tidemark::simulator {

// Derives from the packets on the network which log entries each node has, and checks that an
// acknowledged commit is on enough machines (P1, P5).
class ReplicationChecker {
 public:
  ReplicationChecker(EventLoop& loop, const Scenario& scenario)
      : loop_(loop),
        layout_(scenario.layout),
        has_failing_rebuilds_(scenario.checkpoints &&
                              scenario.checkpoints->fails_rebuild_after_exit) {}

  void record_sent_message(const Member& source, const Message& message);
  void record_delivered_message(const Member& destination, const Message& message);
  // Called when `primary` receives the request.
  void record_commit_request(const Member& primary, Rank rank, CommitKind kind);
  // Called when `primary`, which is in `configuration`, sends Committed.
  void check_commit(const Member& primary, Rank rank, const Configuration& configuration);
  // Called when a node in `configuration` sends Granted.
  void check_grant(Rank rank, const Configuration& configuration);

 private:
  struct Log {
    // The node has all entries up to this index.
    uint64_t prefix_index = 0;
    std::set<uint64_t> later_indices;
    // At a primary: the copy of its joining replicas covers the entries up to this index.
    uint64_t copied_index = 0;
    // At a primary: the index that covers the requested commit, once it has been sent.
    std::optional<uint64_t> commit_index;
    // A restarted rank may finalize again without a new entry.
    bool is_finalizing = false;
  };

  bool is_redundant(const Configuration& configuration) const;
  void check_abandoned_pages(const std::string& reason);
  void add_entries(const Member& member, const Message& message);

  EventLoop& loop_;
  const JobLayout& layout_;
  const bool has_failing_rebuilds_;
  std::map<std::pair<Member, ShardId>, Log> logs_;
};

// Nodes with equal results fail together.
uint32_t get_machine_index(const JobLayout& layout, NodeId node);

}  // namespace tidemark::simulator
