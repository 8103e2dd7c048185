// Messages of Service::membership. Any of them may be lost, repeated or late.
#pragma once

#include <variant>

#include "membership/planning/record_delta.h"

namespace tidemark::membership {

// What is known about the job's workers. Each field only ever increases.
struct WorkerModes {
  bool has_restartable = false;
  bool has_non_restartable = false;
  // It is odd while a rank that needs a checkpoint to continue has none; see ProtectionMonitor.
  uint64_t protection_version = 0;
  // The longest time from a rank's first start to its tdm_init_worker.
  uint32_t setup_seconds = 0;
  bool operator==(const WorkerModes&) const = default;
  TIDEMARK_FIELDS(has_restartable, has_non_restartable, protection_version, setup_seconds)
};

struct JobResult {
  int exit_status = 0;
  std::string reason;
  // Whether a user has ended the job, with SIGINT or SIGQUIT.
  bool is_interruption() const { return exit_status == 130 || exit_status == 131; }
  bool operator==(const JobResult&) const = default;
  TIDEMARK_FIELDS(exit_status, reason)
};

// A heartbeat carries only the header.
struct Heartbeat {};

// The nodes that are known to have started, sent to a node with a lower index.
struct Announcement {
  std::vector<Member> members;
  // The longest time that any of them has waited.
  uint64_t waited_ms = 0;
  // Those of them with MembershipOptions::is_restarted.
  std::set<NodeId> restarted_nodes;
  // Those of them with MembershipOptions::has_finished_job.
  std::set<NodeId> finished_nodes;
  // The sender's MembershipOptions::store_identity.
  uint64_t store_identity = 0;
  TIDEMARK_FIELDS(members, waited_ms, restarted_nodes, finished_nodes, store_identity)
};
struct AnnouncementReply {};

// Ends nodes that have not become part of a job.
struct StartResult {
  JobResult result;
  TIDEMARK_FIELDS(result)
};

struct RecordUpdate {
  JobRecord record;
  TIDEMARK_FIELDS(record)
};

struct Suspect {
  NodeId node{};
  // Whether the sender has an open connection to `node` that is stalled.
  bool is_stalled = false;
  TIDEMARK_FIELDS(node, is_stalled)
};

// The recipient replies, and as a witness sends a RelayedProbe to each suspect.
struct Probe {
  std::vector<Suspect> suspects;
  TIDEMARK_FIELDS(suspects)
};
struct ProbeReply {
  // See ProtocolStatus::is_busy.
  bool is_protocol_busy = false;
  TIDEMARK_FIELDS(is_protocol_busy)
};

// Witness to suspect: `origin` cannot reach it.
struct RelayedProbe {
  NodeId origin{};
  // See Suspect.
  bool is_stalled = false;
  TIDEMARK_FIELDS(origin, is_stalled)
};

// Suspect to witness, and then witness to origin.
struct RelayedReply {
  NodeId origin{};
  NodeId suspect{};
  uint32_t failed_link_count = 0;
  TIDEMARK_FIELDS(origin, suspect, failed_link_count)
};

// The sender's link to the recipient has long been stalled, although probes pass.
struct StallReport {
  // See FailureDetector::count_impaired_links().
  uint32_t impaired_link_count = 0;
  // A reply reports only the count, and is never answered.
  bool is_reply = false;
  TIDEMARK_FIELDS(impaired_link_count, is_reply)
};

// Tests whether a path carries packets of the full size. The recipient returns it as a reply.
struct LargeProbe {
  // Larger than a jumbo frame.
  std::string padding = std::string(10'000, '\0');
  bool is_reply = false;
  TIDEMARK_FIELDS(padding, is_reply)
};

// `exited` stands for ExitEvidence::proof, and `closed` for ExitEvidence::fin. With `failed_start`,
// a node asks for its own eviction, because it cannot start a rank. With `lacks_memory` it does so
// because it cannot hold its replicas.
enum class EvictionCause : uint8_t {
  exited,
  timeout,
  failed_link,
  closed,
  failed_start,
  lacks_memory
};

struct Eviction {
  NodeId node{};
  EvictionCause cause{};
  // How long the node or link had not answered.
  uint64_t detection_ms = 0;
  // The other end of the link, if `cause` is EvictionCause::failed_link.
  NodeId peer{};

  bool is_exit_presumed() const {
    return cause == EvictionCause::exited || cause == EvictionCause::closed;
  }
  // The node is alive, so the eviction can wait for others, and must not lose a shard with them.
  bool is_deferrable() const {
    return cause == EvictionCause::failed_link || cause == EvictionCause::failed_start ||
           cause == EvictionCause::lacks_memory;
  }
  TIDEMARK_FIELDS(node, cause, detection_ms, peer)
};

// Asks how long the recipient was paused during the last `window_ms`.
struct PauseQuery {
  uint64_t window_ms = 0;
  TIDEMARK_FIELDS(window_ms)
};
struct PauseReport {
  uint64_t paused_ms = 0;
  TIDEMARK_FIELDS(paused_ms)
};

inline constexpr size_t kSpeedProbeSize = size_t{256} << 10;

// The recipient returns it as a reply; see SpeedTest.
struct SpeedProbe {
  uint64_t index = 0;
  bool is_reply = false;
  std::string padding = std::string(kSpeedProbeSize, '\0');
  TIDEMARK_FIELDS(index, is_reply, padding)
};

// Asks the recipient to test its links to other hosts than the sender's.
struct SpeedQuery {};

// The shortest round trip of that test so far.
struct SpeedReport {
  uint64_t round_trip_ms = 0;
  TIDEMARK_FIELDS(round_trip_ms)
};

// The sender was paused for `paused_ms` of the last `window_ms`, and asks to leave the job.
struct WithdrawalRequest {
  uint64_t paused_ms = 0;
  uint64_t window_ms = 0;
  // See EvictionHistory.
  uint64_t quarantine_ms = 0;
  // If this is not 0, the cause is instead a link that carries only `bytes_per_second`. See
  // JobRecord::max_probe_times_ms.
  uint64_t max_probe_ms = 0;
  uint64_t bytes_per_second = 0;
  TIDEMARK_FIELDS(paused_ms, window_ms, quarantine_ms, max_probe_ms, bytes_per_second)
};

// A user asks that `nodes` leave the job together, and stay out; see drain.h.
struct DrainRequest {
  std::set<NodeId> nodes;
  // The latest epoch that was known when the user asked.
  Epoch first_epoch{};
  auto operator<=>(const DrainRequest&) const = default;
  TIDEMARK_FIELDS(nodes, first_epoch)
};

// What a member needs from the successor of the record whose version is in the header.
struct ChangeRequest {
  std::vector<Eviction> evictions;
  std::vector<Rank> failed_ranks;
  bool are_copies_complete = false;
  // Whether ranks may move to the completed copies. It requires `are_copies_complete`.
  bool can_move_ranks = false;
  std::optional<JobResult> result;
  std::optional<WithdrawalRequest> withdrawal;
  // The index is 0 for the coordinator, and higher for the nodes that are asked after it.
  uint32_t fallback_index = 0;
  // See MembershipChange.
  std::vector<Rank> relocated_ranks;
  std::vector<DrainRequest> drains;
  // Why `can_move_ranks` is false, if that is known.
  std::string move_obstacle;
  // Why the sender cannot hold its joining replicas; see RefusalRemedy.
  std::optional<std::string> copy_refusal;

  size_t get_item_count() const {
    return evictions.size() + failed_ranks.size() + size_t{are_copies_complete} +
           size_t{result.has_value()} + size_t{withdrawal.has_value()} + drains.size() +
           size_t{copy_refusal.has_value()};
  }
  TIDEMARK_FIELDS(evictions, failed_ranks, are_copies_complete, can_move_ranks, result, withdrawal,
                  fallback_index, relocated_ranks, drains, move_obstacle, copy_refusal)
};

struct JoinRequest {};

// See lease.h. Only the sender interprets `time_ns`.
struct LeaseRequest {
  uint64_t time_ns = 0;
  TIDEMARK_FIELDS(time_ns)
};
struct LeaseGrant {
  LeaseRequest request;
  // The sender is stopping, and will never confirm the expiry of the recipient's lease.
  bool is_final = false;
  TIDEMARK_FIELDS(request, is_final)
};

// Asks a survivor of the eviction of `nodes` to revoke their leases. See LeaseGrantor.
struct LeaseRevocation {
  std::vector<NodeId> nodes;
  TIDEMARK_FIELDS(nodes)
};
// The sender's grants to `nodes` have expired, and it makes none under the header's version.
struct LeaseExpiry {
  std::vector<NodeId> nodes;
  TIDEMARK_FIELDS(nodes)
};

struct JobEnd {
  JobResult result;
  // The version of the record in which the store holds `result`, or 0.
  uint64_t record_version = 0;
  // A reply is never answered.
  bool is_reply = false;
  TIDEMARK_FIELDS(result, record_version, is_reply)
};

// The sender has received a stop signal; see StopNotices.
struct StopNotice {
  // A reply is never answered.
  bool is_reply = false;
  TIDEMARK_FIELDS(is_reply)
};

using MessageBody =
    std::variant<Heartbeat, Announcement, AnnouncementReply, StartResult, RecordUpdate, Probe,
                 ProbeReply, RelayedProbe, RelayedReply, ChangeRequest, JoinRequest, JobEnd,
                 PauseQuery, PauseReport, RecordDelta, LeaseRequest, LeaseGrant, LeaseRevocation,
                 LeaseExpiry, StallReport, LargeProbe, StopNotice, SpeedProbe, SpeedQuery,
                 SpeedReport>;

// The sender's newest record of a running job. All fields are zero if it has none.
struct MessageHeader {
  uint64_t job_id = 0;
  uint64_t version = 0;
  // The incarnation that the record lists for the destination node, or 0.
  uint64_t recipient_incarnation = 0;
  WorkerModes modes;
  TIDEMARK_FIELDS(job_id, version, recipient_incarnation, modes)
};

struct Message {
  MessageHeader header;
  MessageBody body;
  TIDEMARK_FIELDS(header, body)
};

}  // namespace tidemark::membership
