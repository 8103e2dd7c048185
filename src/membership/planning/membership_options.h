#pragma once

#include <chrono>
#include <functional>
#include <optional>

#include "membership/planning/planner.h"

namespace tidemark {

// What an eviction has shown about the network. A firewall refuses connections as the host of an
// exited node does, so this decides whether the next incarnation takes a refusal for an exit.
enum class NetworkFault : uint8_t {
  // The node has not been evicted, or a pause of its process explains the eviction.
  none,
  // The node was evicted while it was running.
  partition,
  // In addition, its connections were closed and new ones refused.
  connection_reset,
};

inline constexpr std::chrono::milliseconds kRestartableFailureTimeout{2000};

struct MembershipOptions {
  Member self;
  JobLayout layout;
  // The default timeout is 2 s once the job is known to be restartable, and otherwise 30 s.
  std::optional<std::chrono::milliseconds> failure_timeout;
  // How long the first configuration waits for nodes that have not started.
  std::chrono::milliseconds start_timeout{60'000};
  // Evictions of this node so far. It delays its next join exponentially.
  unsigned eviction_count = 0;
  // The previous incarnation reported this with its eviction.
  NetworkFault network_fault = NetworkFault::none;
  // MembershipService sets this to MembershipStore::has_unfinished_job().
  bool is_restarted = false;
  // If set, it tells from any thread whether a node cannot start, so that no node waits for it.
  std::function<bool(NodeId)> has_launch_failed;
  // MembershipService sets this to MembershipStore::has_finished_job().
  bool has_finished_job = false;
  // The job starts from a snapshot, so it may replace one whose nodes have all stopped.
  bool is_resuming = false;
  // MembershipService sets this to MembershipStore::get_identity().
  uint64_t store_identity = 0;
  // The job in which an earlier incarnation of this process was a member, or 0. The process has
  // state of that job, and so joins no other.
  uint64_t previous_job_id = 0;
  uint64_t memory_limit_bytes = 0;
};

}  // namespace tidemark
