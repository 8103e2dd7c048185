#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "common/boot_clock.h"
#include "membership/machine/drain.h"
#include "membership/planning/membership_options.h"
#include "membership/store/membership_store.h"
#include "transport/transport.h"

namespace tidemark {

struct MembershipHandlers {
  // A newer configuration that contains this incarnation, in a job that has not ended.
  std::function<void(std::shared_ptr<const Configuration>)> on_configuration;
  // This incarnation has been removed. No further handler runs.
  std::function<void(NetworkFault)> on_evicted;
  // The job has ended, and this node has passed that on. No further handler runs.
  std::function<void(int exit_status, const std::string& reason)> on_job_ended;
};

struct ProtocolStatus {
  // Whether long handlers keep the protocol thread from serving its connections.
  bool is_busy = false;
  // The links of the protocol's transport, as that thread last saw them.
  std::vector<StalledLink> stalled_links;
  membership::LinkUse link_use;
};

// The part of the node that runs the protocol, on another thread and another transport. The service
// calls it on its own thread.
class ProtocolHost {
 public:
  virtual ~ProtocolHost() = default;

  // Precedes every tick. The service treats the time for which this call blocks as a pause.
  virtual ProtocolStatus poll_protocol() = 0;
  // See Transport. Precedes the configuration that lacks `peer`.
  virtual void retire_peer(Peer peer) = 0;
  // Restartable workers may run until `deadline`; see membership::Lease.
  virtual void set_lease_deadline(BootClock::time_point deadline) = 0;
};

// Forms the job, detects failures, admits nodes, and installs and distributes configurations. All
// functions are called, and all handlers run, on the thread of `io_context`. The store is called
// on another thread. Retires evicted peers in `transport`.
class MembershipService {
 public:
  MembershipService(asio::io_context& io_context, Transport& transport,
                    std::shared_ptr<MembershipStore> store, MembershipOptions options,
                    MembershipHandlers handlers, ProtocolHost& protocol);
  // Called after `io_context` has stopped for good. Does not wait for a store call that hangs.
  ~MembershipService();

  // A local worker has initialized. The job is restartable if some did with `is_restartable` and
  // none without; nodes tell each other.
  void report_worker_mode(bool is_restartable, std::chrono::seconds setup_time);
  // Whether each local rank that needs a checkpoint to continue has one. While that is false on
  // some node, the job is not restartable.
  void report_protection(bool is_protected);
  // This node does not withdraw if the other members would lack the memory.
  void report_load_cost(const LoadCost& cost);
  // The longest `setup_time` that any node is known to have reported, once a worker has
  // initialized.
  std::optional<std::chrono::seconds> get_setup_time() const;
  // Retries until a configuration has a higher incarnation for `rank`. For `must_relocate`, see
  // MembershipChange::relocated_ranks.
  void report_worker_failure(Rank rank, uint32_t incarnation, bool must_relocate = false);
  // Requests the eviction of this incarnation, at a time when no shard lacks a copy.
  void report_failed_start();
  // Requests a successor of `epoch` without this node's joining replicas. It requires
  // can_refuse_copies().
  void refuse_copies(Epoch epoch, std::string reason);
  // Retries until the epoch has a successor.
  void report_copies_complete(Epoch epoch, bool can_move_ranks, std::string move_obstacle = {});
  // Replaces this node's requests. It asks for each whenever assess_drain() finds it ready.
  void set_drain_requests(std::vector<membership::DrainRequest> requests);
  membership::DrainView get_drain_view() const;
  // Ends the job, also during an outage of the store. Has no effect from an evicted incarnation.
  void end_job(int exit_status, const std::string& reason);
  // See Lease::report_stop_signal().
  void report_stop_signal();
  // Whether the job has a result, or the other members have a stop signal too; see StopNotices.
  bool is_job_stopping() const;
  // See MembershipMachine::is_end_final().
  bool is_end_final() const;

  // Why the job cannot make progress now: a failed node that cannot be evicted, too few replicas,
  // a store outage during a reconfiguration, or what keeps this node from being admitted.
  std::optional<std::string> get_outage_reason() const;
  // Why the store failed its latest periodic check. The job runs until it needs the store.
  std::optional<std::string> get_store_fault() const;
  std::chrono::nanoseconds get_failure_timeout() const;
  std::chrono::nanoseconds get_tick_interval() const;

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tidemark
