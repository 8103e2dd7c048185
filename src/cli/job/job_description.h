#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "node/runtime/node.h"

namespace tidemark {

// The settings that all nodes of a job share. It contains the secret, so it travels only through
// descriptors. It omits the program: a node executes only the one on its own command line.
struct JobDescription {
  std::vector<NodeAddress> addresses;
  // The failure domain of each node, or empty.
  std::vector<std::string> domain_names;
  // Under srun, the domain of this node alone. It is not encoded; see exchange_domain_names().
  std::string own_domain_name;
  // See SlurmStep::job_id. It is set with `own_domain_name`.
  std::string slurm_step_id;
  uint32_t worker_count = 0;
  // See JobLayout::rank_counts.
  std::vector<uint32_t> rank_counts;
  uint32_t spare_count = 0;
  uint32_t replica_count = JobLayout{}.replica_count;
  // 0 selects the default of MembershipOptions.
  int64_t failure_timeout_ms = 0;
  int64_t start_timeout_ms = NodeOptions{}.start_timeout.count();
  int64_t unavailable_timeout_ms = NodeOptions{}.unavailable_timeout.count();
  // The limit is per node. 0 selects an equal share of the host's memory.
  uint64_t memory_limit_bytes = 0;
  uint64_t base_address = NodeOptions{}.base_address;
  std::string job_id;
  std::string secret;
  bool is_encrypted = true;
  // The interface or subnet for the traffic between hosts. If empty, the host names decide.
  std::string network;
  // Empty strings and lists are unused.
  std::string membership_directory;
  std::vector<std::string> etcd_endpoints;
  // The nodes' etcd members use the ports from this one on. 0 selects those after the nodes' ports.
  uint16_t etcd_port = 0;
  std::string run_directory;
  // `tidemark run` has started the nodes.
  bool has_launcher = false;
  // For `tidemark node`; see NodeOptions.
  bool is_copying_output = true;
  bool is_verbose = false;
  // If true, the job's output goes to a terminal.
  bool is_interactive = false;
  StencilPolicy stencil_policy = NodeOptions{}.stencil_policy;
  bool reorders_pages = NodeOptions{}.reorders_pages;
  PollingPolicy polling_policy = NodeOptions{}.polling_policy;
  RestartOptions restart;
  SnapshotOptions snapshots;
  // 0 means none.
  int drain_signal_number = 0;
  DiagnosisOptions diagnosis;
  // The nodes run `tidemark doctor` instead of a program.
  bool is_doctor = false;
  uint64_t doctor_grid_size_bytes = 0;
};

JobLayout get_job_layout(const JobDescription& job);

// The key depends on the layout too, so that nodes whose options disagree never form a job.
JobKey get_job_key(const JobDescription& job);

// Returns a name that identifies the job and reveals nothing about its secret.
std::string get_job_fingerprint(const JobDescription& job);

// Returns the ID of a job whose nodes are started separately, from what their command lines share
// and from the working directory, against which the program resolves its paths.
std::string get_default_job_id(const JobDescription& job, const std::vector<std::string>& command);

// Whether nodes that have all been restarted form a new job. With --resume it does not begin at
// step 0, but a launcher would take its output for a repetition of the lost job's.
inline bool can_replace_lost_job(const JobDescription& job) {
  return !job.snapshots.resume_directory.empty() && !job.has_launcher;
}

// Returns the address of `node`, which runs on this host, in `job.network`. It is empty without
// that option and for a node on loopback. Throws std::exception if the host has no such address.
std::string find_node_network_address(const JobDescription& job, NodeId node);

// Returns how much of a piped standard input is kept for a replay of rank 0, which continues where
// its input log ends. A standalone node also keeps it for a start in main.
size_t get_retained_input_size(const JobDescription& job);

// Calls reserve_signal() for the signals of snapshots and drains, if the job has them.
void reserve_job_signals(const JobDescription& job);

// The decoders throw std::exception.
std::string encode_job(const JobDescription& job);
JobDescription decode_job(const std::string& text);
std::string encode_result(const NodeResult& result);
NodeResult decode_result(const std::string& text);

}  // namespace tidemark
