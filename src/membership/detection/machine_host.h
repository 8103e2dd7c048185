#pragma once

#include <chrono>
#include <memory>

#include "membership/detection/messages.h"
#include "membership/planning/membership_options.h"

namespace tidemark::membership {

// A length of time, or a point in the time that the machine has observed since its start.
using Duration = std::chrono::nanoseconds;

// See StalledLink in transport.h.
struct LinkStall {
  Member peer;
  Duration duration{};
  bool is_exit_suspected = false;
  bool is_refused = false;
  bool is_filtered = false;
  bool is_connected = false;
  bool has_exited = false;
  bool has_process_exited = false;
};

// The traffic of the protocol's transport. The counts only increase.
struct LinkUse {
  // Whether bulk messages are queued or unacknowledged.
  bool has_backlog = false;
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
};

// The outcome of one store request.
struct StoreResult {
  // The record that was read or installed. Null for an empty store and for a swap that lost.
  std::shared_ptr<const JobRecord> record;
  // The reason why the store did not answer, if it did not. The outcome of a swap is then unknown.
  std::optional<std::string> error;
};

// The actions of a MembershipMachine. Implementations never call back synchronously.
class MachineHost {
 public:
  virtual ~MachineHost() = default;

  // See Transport.
  virtual void send_message(Member destination, Message message) = 0;
  virtual void send_bulk_message(Member destination, Message message) = 0;
  virtual void send_datagram(NodeId destination, Message message) = 0;
  virtual void redial_node(NodeId node) = 0;
  virtual void retire_peer(Member peer) = 0;
  // Opens a connection without traffic, once per peer, from which LinkStall::is_filtered
  // follows. It has no unread data, so an exit closes it with a FIN: see LinkStall::has_exited.
  virtual void open_idle_connection(Member peer) = 0;

  // Each request gets one StoreResult. At most one request is outstanding.
  virtual void read_record() = 0;
  // Installs `record` if the store's version is `record->version - 1`.
  virtual void swap_record(std::shared_ptr<const JobRecord> record) = 0;
  virtual void set_store_members(uint64_t version, std::vector<NodeId> members) = 0;
  // See MembershipStore::resign_leadership().
  virtual void resign_store_leadership() = 0;
  // See MembershipStore::find_drain_obstacle().
  virtual bool can_store_continue(const std::vector<NodeId>& /*remaining_nodes*/) { return true; }
  // See MembershipStore::is_restoring_redundancy().
  virtual bool is_store_restoring(const std::vector<Member>& members) = 0;

  // See MembershipHandlers.
  virtual void deliver_configuration(std::shared_ptr<const Configuration> configuration) = 0;
  virtual void deliver_eviction(NetworkFault network_fault) = 0;
  virtual void deliver_result(const JobResult& result) = 0;
  virtual void log_warning(const std::string& text) = 0;
};

}  // namespace tidemark::membership
