#include "cli/commands/job_resolution.h"

#include <algorithm>
#include <numeric>
#include <random>

#include "cli/commands/require_condition.h"
#include "cli/job/secret.h"
#include "cli/job/slurm.h"

namespace tidemark {
namespace {

// The default ports are below every common range of ephemeral ports.
constexpr uint16_t kDefaultNodePort = 7460;
constexpr uint16_t kMinRandomPort = 10000;
constexpr uint16_t kMaxRandomPort = 15999;

// Two launchers on the same hosts rarely choose the same ports.
uint16_t choose_random_port() {
  std::random_device device;
  return std::uniform_int_distribution<uint16_t>(kMinRandomPort, kMaxRandomPort)(device);
}

// Returns the slots of each node.
std::vector<uint32_t> resolve_addresses(CommandLine& command_line, const RawOptions& raw) {
  JobDescription& job = command_line.launch.job;
  const bool is_run = command_line.subcommand == Subcommand::run;
  if (raw.hosts) {
    job.addresses = raw.hosts->addresses;
    job.domain_names = raw.hosts->domain_names;
    if (!is_run) {
      // Nodes with separate command lines must agree on the names, and do not pass them to ssh.
      for (NodeAddress& address : job.addresses) address.host = convert_to_lower_case(address.host);
    }
    const uint16_t default_port = is_run ? choose_random_port() : kDefaultNodePort;
    assign_ports(job.addresses, raw.port != 0 ? raw.port : default_port);
    if (is_run) command_line.launch.ssh = raw.ssh;
    return raw.hosts->slot_counts;
  }
  require_condition(raw.node_count != 0, "{}",
                    is_run ? "--nodes, --hosts or --hostfile is required"
                           : "--hosts or --hostfile is required outside a task of srun");
  require_condition(raw.node_count + job.spare_count <= kMaxNodeCount,
                    "--nodes {} and --spares {} exceed the limit of {} nodes", raw.node_count,
                    job.spare_count, kMaxNodeCount);
  job.addresses.assign(raw.node_count + job.spare_count, {"127.0.0.1", 0});
  if (raw.port != 0) assign_ports(job.addresses, raw.port);
  return std::vector<uint32_t>(job.addresses.size());
}

// Options override what Slurm's environment says.
void apply_slurm_step(CommandLine& command_line, RawOptions& raw) {
  if (raw.hosts && raw.has_node_index) return;
  const std::optional<SlurmStep> step = read_slurm_step(std::getenv);
  if (!step) return;
  if (!raw.hosts) {
    raw.hosts = step->hosts;
    if (has_several_hosts(step->hosts.addresses))
      command_line.launch.job.own_domain_name = step->domain_name;
    command_line.launch.job.slurm_step_id = step->job_id;
  }
  if (!std::exchange(raw.has_node_index, true)) raw.node_index = step->node_index;
  if (raw.port == 0) raw.port = step->first_port;
  command_line.job_id_prefix = step->job_id + ".";
}

}  // namespace

void resolve_doctor(CommandLine& command_line, RawOptions& raw) {
  JobDescription& job = command_line.launch.job;
  require_condition(command_line.launch.command.empty(), "doctor takes no program");
  command_line.launch.command = {"doctor"};
  if (raw.node_count == 0 && !raw.hosts) apply_slurm_step(command_line, raw);
  if (job.job_id.empty()) job.job_id = command_line.job_id_prefix;
  command_line.subcommand = raw.has_node_index ? Subcommand::node : Subcommand::run;
  if (raw.node_count == 0 && !raw.hosts && !raw.has_node_index) raw.node_count = 1;
  if ((raw.hosts ? raw.hosts->addresses.size() : raw.node_count) == 1) job.replica_count = 1;
}

void resolve_job(CommandLine& command_line, RawOptions& raw) {
  JobDescription& job = command_line.launch.job;
  const ReportOptions& reports = command_line.launch.reports;
  job.is_interactive = ::isatty(STDOUT_FILENO) != 0;
  job.diagnosis.is_measuring_memory = !reports.report_path.empty();
  job.diagnosis.is_profiling = reports.is_printing_summary || !reports.report_path.empty();
  job.diagnosis.is_tracing = !reports.trace_path.empty();
  if (command_line.subcommand == Subcommand::node) {
    job.diagnosis.has_trace_per_node = true;
    apply_slurm_step(command_line, raw);
    require_condition(raw.has_node_index, "--node-index is required outside a task of srun");
  }
  std::vector<uint32_t> slot_counts = resolve_addresses(command_line, raw);
  const size_t node_count = job.addresses.size();
  require_condition(raw.node_index < node_count, "--node-index {} is not below the node count, {}",
                    raw.node_index, node_count);
  require_condition(job.spare_count < node_count, "--spares {} leaves none of {} nodes for workers",
                    job.spare_count, node_count);
  require_condition(job.replica_count <= node_count,
                    "--replicas {} needs at least as many nodes, but the job has {}{}",
                    job.replica_count, node_count,
                    node_count == 1 ? "; pass --replicas 1 to run without fault tolerance" : "");
  slot_counts.resize(node_count - job.spare_count);
  std::replace(slot_counts.begin(), slot_counts.end(), 0U, 1U);
  if (job.worker_count == 0) {
    const uint64_t slot_count =
        std::accumulate(slot_counts.begin(), slot_counts.end(), uint64_t{0});
    require_condition(slot_count <= kMaxWorkerCount,
                      "--hostfile has {} slots, but the limit is {} workers; pass --workers",
                      slot_count, kMaxWorkerCount);
    job.worker_count = static_cast<uint32_t>(slot_count);
  }
  require_condition(job.restart.replication != ReplicationMode::replay ||
                        job.restart.mode == RestartMode::automatic,
                    "--replication replay needs --restart auto, whose checkpoints it replays");
  // Without checkpoints, ReplicationMode::automatic would never omit a diff.
  if (job.restart.mode == RestartMode::phases) job.restart.replication = ReplicationMode::diffs;
  require_condition(
      !job.restart.has_exclusive_pages || job.restart.replication != ReplicationMode::diffs,
      "--exclusive-pages needs --restart auto, and --replication auto or replay");
  require_condition(
      !job.restart.has_unconfirmed_acquires || job.restart.mode == RestartMode::automatic,
      "--unconfirmed-acquires needs --restart auto, whose replay frees the locks of a failed rank");
  job.rank_counts = divide_ranks(slot_counts, job.worker_count);
  if (command_line.subcommand == Subcommand::run) {
    job.has_launcher = true;
    job.secret = generate_secret();
    if (job.job_id.empty()) job.job_id = generate_random_text(8);
  }
}

}  // namespace tidemark
