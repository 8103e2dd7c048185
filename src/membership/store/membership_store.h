#pragma once

#include <optional>
#include <set>
#include <stdexcept>
#include <string>
#include <vector>

#include "protocol/types/configuration.h"

namespace tidemark {

// The store did not answer. A compare-and-swap may have taken effect, or may do so later.
class StoreUnavailable : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct StoredValue {
  // The number of successful swaps.
  uint64_t version = 0;
  std::string value;
};

// The record that has ended a job.
struct RecordedEnd {
  uint64_t version = 0;
  int exit_status = 0;
  // Whether a paused node may not have learned of it.
  bool may_be_missed = false;
};

// A reason why the store of a job that has just formed would not survive one failure.
struct StartFault {
  std::string description;
  // Otherwise it may end by itself.
  bool is_permanent = false;
};

// A compare-and-swap register that belongs to one job. One thread at a time calls it. Calls block,
// and throw StoreUnavailable.
class MembershipStore {
 public:
  virtual ~MembershipStore() = default;

  // Returns a value that a swap has installed, possibly an old one, or nothing before the first.
  virtual std::optional<StoredValue> read_value() = 0;
  // Installs `value` as version `expected_version + 1` if the version is `expected_version`, which
  // is 0 for an empty register. Linearizable.
  [[nodiscard]] virtual bool compare_and_swap(uint64_t expected_version,
                                              const std::string& value) = 0;
  // Throws if reads work, but this host's storage could not take part in a swap or a repair.
  virtual void verify_storage() {}
  // Called when this node has adopted the job's first record, of `version`. A store that does not
  // answer is no such fault. Does not throw.
  virtual std::optional<StartFault> find_start_fault(uint64_t /*version*/) { return std::nullopt; }
  // Called when this process will adopt no further record. Thread-safe. Does not throw.
  virtual void leave_job() {}
  // Called when this node has learned the result of the job. Thread-safe. Does not throw.
  virtual void finish_job() {}
  // Called when a drained node exits. It then has no part of the job to lose. Does not throw.
  virtual void finish_drain() {}
  // Called after finish_job() if the store holds that result. Thread-safe. Does not throw.
  virtual void save_job_end(const RecordedEnd& /*end*/) {}

  // The following calls are thread-safe, and neither block nor throw.

  // Returns a value that differs between nodes which have opened different stores, or 0 if that is
  // unknown.
  virtual uint64_t get_identity() const { return 0; }
  // Tells a store that runs on the job's nodes which of them are members in the value of `version`.
  virtual void set_members(uint64_t /*version*/, const std::vector<NodeId>& /*members*/) {}
  // Such a store moves its replicas away from `nodes`; see JobRecord::drained_nodes.
  virtual void set_drained_nodes(const std::set<NodeId>& /*nodes*/) {}
  virtual bool has_replica_on_drained_node() { return false; }
  // Returns why the store could not continue on `remaining_nodes` alone, or an empty string.
  virtual std::string find_drain_obstacle(const std::vector<NodeId>& /*remaining_nodes*/) const {
    return {};
  }
  // Whether the store would not survive the loss of one of `members`, but is about to replace a
  // lost replica of its own so that it will.
  virtual bool is_restoring_redundancy(const std::vector<Member>& /*members*/) { return false; }
  // Whether an earlier process of this node served the job without learning its result, and the
  // store may have ended with that process.
  virtual bool has_unfinished_job() const { return false; }
  // Whether the file from which this node's next process derives that is still being written.
  virtual bool is_writing_marker() const { return false; }
  // Whether the previous process of this node learned the result of a job that had absent nodes.
  virtual bool has_finished_job() const { return false; }
  // Returns the job's exit status if a node of a later run has reported that it has ended.
  virtual std::optional<int> find_missed_exit_status() const { return std::nullopt; }
  // This host loses large packets, so a replica of the store on it must not remain the leader.
  virtual void resign_leadership() {}
  // This node is about to exit. A store that ends with it must not be offered to the next run.
  virtual void announce_exit() {}
};

}  // namespace tidemark
