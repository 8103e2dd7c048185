#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "diagnosis/diagnosis_options.h"
#include "membership/planning/planner.h"
#include "protocol/types/restart_options.h"
#include "snapshot/snapshot_options.h"
#include "stencil/service/stencil_policy.h"
#include "transport/transport.h"

namespace tidemark {

class DeliveryTracker;
class InputCache;
struct StreamText;

// See IdlePoller.
enum class PollingPolicy : uint8_t { automatic, always, never };

struct NodeOptions {
  NodeId node{};
  // Indexed by NodeId.
  std::vector<NodeAddress> addresses;
  JobLayout layout;
  JobKey key{};
  // TransportOptions describes these two.
  bool is_encrypted = true;
  std::string network_address;
  // The workers' program, which is searched in PATH, and its arguments.
  std::vector<std::string> command;
  // The cache supplies the standard input of rank 0, which is empty without one.
  InputCache* input = nullptr;
  // See LineMerger.
  bool is_interactive = false;
  // If set, a launcher merges the ranks' streams. See OutputForwarder::StreamHandler.
  std::function<void(const StreamText&)> send_stream_text;
  // With `send_stream_text`: the launcher's acknowledgements of those streams.
  DeliveryTracker* launcher_deliveries = nullptr;
  // Without a launcher: the run directory for OutputFiles, or empty.
  std::filesystem::path output_directory;
  // If false, the ranks' streams are only in `output_directory`.
  bool is_copying_output = true;
  // See MembershipOptions.
  std::optional<std::chrono::milliseconds> failure_timeout;
  std::chrono::milliseconds start_timeout{60'000};
  std::function<bool(NodeId)> has_launch_failed;
  // If set, it is called once, when the node has its resources and begins to contact its peers.
  std::function<void()> on_initialized;
  // See MembershipOptions::is_resuming.
  bool can_replace_lost_job = false;
  // How long calls wait during an outage before they fail with TDM_ERROR_UNAVAILABLE.
  std::chrono::milliseconds unavailable_timeout{600'000};
  // Memory for this node and its workers.
  uint64_t memory_limit_bytes = 0;
  // The cores that a scheduler has allocated to this node, or 0.
  uint32_t allocated_core_count = 0;
  PollingPolicy polling_policy = PollingPolicy::automatic;
  // Start of the shared address space in every worker; a multiple of kHugePageSize.
  uint64_t base_address = uint64_t{1} << 45;
  StencilPolicy stencil_policy = StencilPolicy::if_faster;
  // Column strips in ordinary regions get a PageOrder, which cuts the time of the protocol thread
  // to a half or less. It is off by default because the restart, resume and fault tests have not
  // run with it. Turn it on for such strips; see journal/decisions/page-order.md.
  bool reorders_pages = false;
  RestartOptions restart;
  // The caller of run_node() has called reserve_signal() for the signals of these two.
  SnapshotOptions snapshots;
  // 0 if no signal drains the node.
  int drain_signal_number = 0;
  DiagnosisOptions diagnosis;
  // Where commands such as `tidemark status` may leave requests; see request_files.h.
  std::vector<std::filesystem::path> request_directories;

  // The race detector compares and reports addresses.
  bool has_page_orders() const { return reorders_pages && !diagnosis.is_checking_races; }
};

}  // namespace tidemark
