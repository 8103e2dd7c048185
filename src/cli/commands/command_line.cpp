#include "cli/commands/command_line.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "cli/commands/job_resolution.h"
#include "cli/commands/option_types.h"
#include "cli/commands/require_condition.h"
#include "cli/job/environment.h"
#include "cli/job/hosts.h"
#include "common/pages.h"
#include "common/reserved_addresses.h"

namespace tidemark {
namespace {

constexpr int64_t kDoctorStartTimeoutMs = 15'000;
constexpr uint32_t kMaxReplicaCount = 3;
constexpr uint64_t kMinMemoryLimitBytes = uint64_t{16} << 20;
constexpr uint64_t kUserAddressLimit = uint64_t{1} << 47;

CLI::Option* add_node_index(CLI::App& app, RawOptions& raw) {
  return add_number(app, "--node-index", raw.node_index, 0, kMaxNodeCount - 1,
                    "Index of the node in the host list, from 0")
      ->each([&raw](const std::string&) { raw.has_node_index = true; });
}

void add_layout_options(CLI::App& app, JobDescription& job, RawOptions& raw) {
  add_text(app, "--hosts", "A,B,C", "One node per entry, as HOST or HOST:PORT",
           [&raw](const std::string& text) { raw.hosts = parse_host_list(text); });
  add_text(app, "--hostfile", "FILE", "One node per host of an MPI-style host file",
           [&raw](const std::string& path) { raw.hosts = read_host_file(path); });
  app.get_option("--hostfile")->excludes("--hosts");
  add_number(app, "--workers", job.worker_count, 1, kMaxWorkerCount,
             "Workers in the whole job (default: one per node or host file slot)");
  add_number(app, "--spares", job.spare_count, 0, kMaxNodeCount,
             "Nodes without workers: additional to --nodes, or the last of the hosts");
  add_number(app, "--replicas", job.replica_count, 1, kMaxReplicaCount,
             "Copies of the shared memory (default: 2; 1 survives no failure)");
  add_number(app, "--port", raw.port, 1, 65535, "Port of the first node of each host");
}

void add_network_options(CLI::App& app, JobDescription& job) {
  app.add_option("--network", job.network,
                 "Interface or subnet for the traffic between hosts, such as ib0 or 10.1.0.0/16")
      ->type_name("NETWORK");
  app.add_flag_callback(
      "--no-encryption", [&job] { job.is_encrypted = false; },
      "Send shared memory in plaintext, to save processor time on a trusted network");
}

void add_limit_options(CLI::App& app, JobDescription& job) {
  add_timeout(app, "--failure-timeout", job.failure_timeout_ms,
              "Silence after which a node is evicted (default: 2 if all ranks are protected or "
              "restartable, otherwise 30)");
  add_timeout(app, "--start-timeout", job.start_timeout_ms,
              "Wait for nodes that have not started (default: 60)");
  add_timeout(app, "--unavailable-timeout", job.unavailable_timeout_ms,
              "Wait for missing replicas before calls fail (default: 600)");
  add_text(app, "--memory-limit", "SIZE",
           "Memory per node, such as 8G (default: an equal share of the host's)",
           [&job](const std::string& text) {
             job.memory_limit_bytes = parse_size_bytes(text, "--memory-limit");
             require_condition(job.memory_limit_bytes >= kMinMemoryLimitBytes,
                               "--memory-limit '{}' is below the minimum of {}M", text,
                               kMinMemoryLimitBytes >> 20);
           });
  add_text(app, "--base-address", "ADDRESS",
           fmt::format("Start of the shared address space (default: {:#x})", job.base_address),
           [&job](const std::string& text) {
             uint64_t& address = job.base_address;
             require_condition(
                 CLI::detail::lexical_cast(text, address) && address != 0 &&
                     address % kHugePageSize == 0 &&
                     address < kUserAddressLimit - kReservedAddressSize,
                 "--base-address '{}' is not a positive multiple of {:#x} below {:#x}", text,
                 kHugePageSize, kUserAddressLimit - kReservedAddressSize);
           });
}

int parse_signal(const std::string& text, const char* option_name) {
  const std::string name = CLI::detail::to_lower(text);
  const std::map<std::string, int> signal_numbers{
      {"usr1", SIGUSR1}, {"usr2", SIGUSR2}, {"hup", SIGHUP}, {"urg", SIGURG}, {"xcpu", SIGXCPU}};
  for (const auto& [abbreviation, number] : signal_numbers) {
    if (name == abbreviation || name == "sig" + abbreviation || name == std::to_string(number)) {
      return number;
    }
  }
  throw std::invalid_argument(
      fmt::format("{} '{}' is not USR1, USR2, HUP, URG or XCPU", option_name, text));
}

void add_snapshot_directory(CLI::App& app, SnapshotOptions& snapshots) {
  add_directory(app, "--snapshot-directory", snapshots.directory,
                "Write snapshots to this directory, shared or on each host");
}

void add_snapshot_options(CLI::App& app, SnapshotOptions& snapshots) {
  add_snapshot_directory(app, snapshots);
  add_timeout(app, "--snapshot-interval", snapshots.interval_ms,
              "Time between snapshots (default: only on request)");
  add_text(app, "--snapshot-signal", "NAME", "Signal that requests a snapshot (default: USR1)",
           [&snapshots](const std::string& text) {
             snapshots.signal_number = parse_signal(text, "--snapshot-signal");
           });
  for (const char* name : {"--snapshot-interval", "--snapshot-signal"}) {
    app.get_option(name)->needs("--snapshot-directory");
  }
  add_directory(app, "--resume", snapshots.resume_directory,
                "Continue from the newest complete snapshot in this directory");
  app.add_flag("--ignore-images", snapshots.ignores_images,
               "Resume only the shared memory, and start the ranks in main")
      ->needs("--resume");
}

template <class Value>
void add_choice(CLI::App& app, const std::string& name, const std::string& type_name,
                const std::string& description, Value& value,
                std::vector<std::pair<std::string, Value>> choices) {
  add_text(app, name, type_name, description, [=, &value](const std::string& text) {
    std::string names;
    for (const auto& choice : choices) {
      if (choice.first == CLI::detail::to_lower(text)) {
        value = choice.second;
        return;
      }
      if (!names.empty()) names += &choice == &choices.back() ? " or " : ", ";
      names += choice.first;
    }
    throw std::invalid_argument(fmt::format("{} '{}' is not {}", name, text, names));
  });
}

void add_replication_option(CLI::App& app, RestartOptions& restart) {
  restart.replication = ReplicationMode::automatic;
  add_choice(app, "--replication", "MODE",
             "Backups receive all diffs (diffs), rebuild unshared pages (replay), or either (auto, "
             "default)",
             restart.replication,
             {{"diffs", ReplicationMode::diffs},
              {"replay", ReplicationMode::replay},
              {"auto", ReplicationMode::automatic}});
}

void add_restart_options(CLI::App& app, RestartOptions& restart) {
  add_choice(app, "--restart", "MODE",
             "A failed rank continues from a checkpoint (auto, default) or from main (phases)",
             restart.mode, {{"auto", RestartMode::automatic}, {"phases", RestartMode::phases}});
  add_choice(app, "--openmp", "MODE",
             "Regions are deterministic (ordered, default) or followed by checkpoints (native)",
             restart.openmp, {{"ordered", OpenMpMode::ordered}, {"native", OpenMpMode::native}});
  add_timeout(app, "--max-replay-time", restart.max_replay_time_ms,
              "Time between checkpoints, and so the most work that is repeated (default: 45)");
  add_directory(app, "--checkpoint-directory", restart.directory,
                "On a local disk of each host (default: TMPDIR, otherwise /var/tmp)");
  app.add_option_function<std::vector<std::string>>(
         "--common-directory",
         [&restart](const std::vector<std::string>& paths) {
           for (const std::string& path : paths) {
             require_condition(!path.empty(), "--common-directory is empty");
             restart.common_directories.push_back(std::filesystem::absolute(path));
           }
         },
         "A local directory whose contents are equal on all hosts; may be repeated")
      ->type_name("DIR")
      ->allow_extra_args(false);
  app.add_option("--restore-prefix", restart.restore_prefix,
                 "A command that executes its further arguments in the program's container")
      ->type_name("WORDS");
  add_replication_option(app, restart);
  app.add_flag(
      "--exclusive-pages", restart.has_exclusive_pages,
      "With --replication auto or replay: stop tracking the pages that only one rank uses");
  app.add_flag("--unconfirmed-acquires", restart.has_unconfirmed_acquires,
               "Grant locks to protected ranks before their backups answer; releases still wait");
  app.add_flag("--early-release,!--no-early-release", restart.has_early_release,
               "Pass a contended lock between protected ranks while its release is replicated");
}

void add_diagnosis_options(CLI::App& app, LaunchOptions& launch) {
  ReportOptions& reports = launch.reports;
  app.add_option("--report", reports.report_path, "Write metrics as JSON")->type_name("FILE");
  app.add_flag("--summary", reports.is_printing_summary, "Print where the workers' time went");
  app.add_option("--trace", reports.trace_path, "Write a timeline for Perfetto")->type_name("FILE");
  app.add_flag("--check-races", launch.job.diagnosis.is_checking_races,
               "Report accesses of two ranks that lack a barrier or a lock (slow)");
  add_timeout(app, "--long-wait", launch.job.diagnosis.long_wait_ms,
              "Wait for a lock or barrier after which the status is logged (default: 60)");
}

// Adds the options that `doctor` shares with `run` and `node`.
void add_job_options(CLI::App& app, JobDescription& job, RawOptions& raw) {
  add_layout_options(app, job, raw);
  add_network_options(app, job);
  add_limit_options(app, job);
  add_text(app, "--job-id", "ID", "Name of this run in the membership store",
           [&job](const std::string& text) {
             const auto is_valid = [](unsigned char character) {
               return std::isalnum(character) || character == '-' || character == '_' ||
                      character == '.';
             };
             require_condition(!text.empty() && text.size() <= 128 &&
                                   std::all_of(text.begin(), text.end(), is_valid),
                               "--job-id '{}' is not 1 to 128 letters, digits, '-', '_' and '.'",
                               text);
             job.job_id = text;
           });
  add_directory(app, "--membership-directory", job.membership_directory,
                "Keep the membership in a directory that all hosts share");
  app.add_option("--etcd-endpoints", job.etcd_endpoints, "Keep the membership in this etcd cluster")
      ->type_name("URL,URL")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes("--membership-directory");
  add_number(app, "--etcd-port", job.etcd_port, 1, 65535,
             "First port of the etcd members that nodes start (default: after the nodes' ports)");
  app.add_flag("--verbose", job.is_verbose, "Log membership changes and recovery");
}

void add_program_options(CLI::App& app, LaunchOptions& launch) {
  add_directory(app, "--run-directory", launch.job.run_directory,
                "Write node-I.pid to this directory, and accept requests there");
  add_restart_options(app, launch.job.restart);
  add_choice(app, "--idle-polling", "WHEN",
             "Keep idle cores from halting: always, never, or under steal time (auto, default)",
             launch.job.polling_policy,
             {{"auto", PollingPolicy::automatic},
              {"always", PollingPolicy::always},
              {"never", PollingPolicy::never}});
  add_choice(app, "--predict-diffs", "WHEN",
             "Compress diffs by stencil prediction: if-faster (default), always or never",
             launch.job.stencil_policy,
             {{"if-faster", StencilPolicy::if_faster},
              {"always", StencilPolicy::always},
              {"never", StencilPolicy::never}});
  app.add_flag("--reorder-pages", launch.job.reorders_pages,
               "Detect column strips in ordinary regions, and group their pages by column");
  add_snapshot_options(app, launch.job.snapshots);
  add_text(app, "--drain-signal", "NAME",
           "Signal that makes the receiving node leave the job, such as USR2 (default: none)",
           [&launch](const std::string& text) {
             launch.job.drain_signal_number = parse_signal(text, "--drain-signal");
           });
  add_diagnosis_options(app, launch);
  app.footer("The options are followed by: -- PROGRAM [ARGUMENTS]");
}

void add_ssh_options(CLI::App& app, SshOptions& ssh) {
  app.add_option("--ssh-command", ssh.command, "ssh and its options (default: ssh)")
      ->type_name("COMMAND");
  app.add_option("--remote-executable", ssh.remote_executable,
                 "tidemark on the hosts (default: the same path as here)")
      ->type_name("PATH");
}

void add_launcher_options(CLI::App& app, RawOptions& raw) {
  add_number(app, "--nodes", raw.node_count, 1, kMaxNodeCount,
             "Run this many nodes on this machine")
      ->excludes("--hosts")
      ->excludes("--hostfile");
  add_ssh_options(app, raw.ssh);
}

void add_relay_options(CLI::App& app, CommandLine& result, RawOptions& raw) {
  add_number(app, "--nodes", result.relayed_node_count, 1, kMaxNodeCount, "")->required();
  add_ssh_options(app, raw.ssh);
  app.parse_complete_callback([&] {
    if (app.count("--ssh-command") != 0) result.launch.ssh = raw.ssh;
  });
}

void add_environment_options(CLI::App& app, std::vector<std::string>& variables) {
  // CLI11 runs the callbacks in this order, so --env takes precedence.
  app.add_flag_callback(
      "--forward-env", [&variables] { variables = list_portable_variables(); },
      "Give the nodes and workers on all hosts this environment");
  app.add_option_function<std::vector<std::string>>(
         "-x,--env",
         [&variables](const std::vector<std::string>& arguments) {
           for (const std::string& text : arguments) variables.push_back(resolve_variable(text));
         },
         "Give the nodes and workers this variable; may be repeated")
      ->type_name("NAME[=VALUE]")
      ->allow_extra_args(false);
}

void add_node_options(CLI::App& app, CommandLine& result, RawOptions& raw) {
  add_node_index(app, raw);
  app.add_option("--secret-file", result.secret_file,
                 "The job's secret (default: TIDEMARK_SECRET, otherwise ~/.tidemark-secret)")
      ->type_name("FILE");
}

void add_request_options(CLI::App& app, RequestOptions& request) {
  add_directory(app, "--run-directory", request.run_directory,
                "The --run-directory of the job (default: find your jobs on this host)");
  add_timeout(app, "--timeout", request.timeout_ms, "Wait for the job to answer (default: 5)");
}

void add_snapshot_request_options(CLI::App& app, RequestOptions& request) {
  add_request_options(app, request);
  app.add_flag("--stop", request.is_stopping, "End the job at the snapshot, with status 75");
}

void add_drain_options(CLI::App& app, DrainOptions& drain) {
  app.add_option("hosts", drain.hosts, "Hosts, as the job's host list names them")
      ->type_name("HOST")
      ->delimiter(',');
  app.add_option_function<std::vector<std::string>>(
         "--node-index",
         [&drain](const std::vector<std::string>& texts) {
           for (const std::string& text : texts)
             drain.node_indices.push_back(
                 parse_number<uint32_t>("--node-index", text, 0, UINT32_MAX));
         },
         "A single node; may be repeated")
      ->type_name("N")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_request_options(app, drain.request);
  app.get_option("--timeout")
      ->description("Wait for the job to answer, or for the drain to begin (default: 20)");
}

void add_status_options(CLI::App& app, RequestOptions& request) {
  add_request_options(app, request);
  app.add_flag("--watch", request.is_watching, "Repeat every 2 s until the job ends");
  app.add_flag("--json", request.is_json, "Print one JSON object per line");
  add_number(app, "--barriers-per-step", request.barriers_per_step, 1, UINT32_MAX,
             "Also show the steps per hour");
}

void add_output_options(CLI::App& app, OutputOptions& output) {
  add_directory(app, "--run-directory", output.run_directory, "The --run-directory of the job");
  app.get_option("--run-directory")->required();
  app.add_flag("--follow", output.is_following,
               "Print what no earlier --follow has printed, until the standard input ends");
}

void add_doctor_options(CLI::App& app, CommandLine& result, RawOptions& raw) {
  JobDescription& job = result.launch.job;
  add_text(app, "--grid-size", "SIZE", "Predict the steps per hour for this much shared state",
           [&job](const std::string& text) {
             job.doctor_grid_size_bytes = parse_size_bytes(text, "--grid-size");
           });
  add_job_options(app, job, raw);
  add_launcher_options(app, raw);
  add_environment_options(app, result.launch.variables);
  add_node_options(app, result, raw);
  add_snapshot_directory(app, job.snapshots);
  add_replication_option(app, job.restart);
  app.get_option("--nodes")->excludes("--node-index");
  app.get_option("--start-timeout")->description("Wait for nodes to answer (default: 15)");
  app.preparse_callback([&job](size_t) {
    job.is_doctor = true;
    job.start_timeout_ms = kDoctorStartTimeoutMs;
  });
}

void add_subcommands(CLI::App& app, CommandLine& result, RawOptions& raw) {
  const auto add_subcommand = [&](Subcommand subcommand, const char* name,
                                  const char* description) {
    return app.add_subcommand(name, description)->callback([&result, subcommand] {
      result.subcommand = subcommand;
    });
  };
  CLI::App* run = add_subcommand(Subcommand::run, "run", "Run a job here or through ssh");
  add_job_options(*run, result.launch.job, raw);
  add_launcher_options(*run, raw);
  add_environment_options(*run, result.launch.variables);
  add_program_options(*run, result.launch);

  CLI::App* node = add_subcommand(Subcommand::node, "node", "Run one node of a job");
  add_node_options(*node, result, raw);
  add_job_options(*node, result.launch.job, raw);
  add_program_options(*node, result.launch);
  node->add_flag_callback(
          "--no-output-copy", [&result] { result.launch.job.is_copying_output = false; },
          "Only store the ranks' output in the run directory, for `tidemark output`")
      ->needs("--run-directory");

  add_status_options(*add_subcommand(Subcommand::status, "status", "Show what a job is doing"),
                     result.request);
  add_snapshot_request_options(*add_subcommand(Subcommand::snapshot, "snapshot",
                                               "Have a job write a snapshot, and wait for it"),
                               result.request);
  add_drain_options(
      *add_subcommand(Subcommand::drain, "drain",
                      "Move a job off machines, and wait until they can be switched off"),
      result.drain);
  add_output_options(*add_subcommand(Subcommand::output, "output",
                                     "Print the exact output of a job of `tidemark node`"),
                     result.output);
  add_doctor_options(*app.add_subcommand("doctor", "Check the hosts and links of a job"), result,
                     raw);

  CLI::App* restart = add_subcommand(Subcommand::restart, "restart",
                                     "Start a dead node of `tidemark run` again, as a spare");
  add_directory(*restart, "--run-directory", result.launch.job.run_directory,
                "The --run-directory of the job");
  restart->get_option("--run-directory")->required();
  add_node_index(*restart, raw)->required();

  add_export_options(*add_subcommand(Subcommand::export_region, "export",
                                     "Write a region of a snapshot as .npy or raw bytes"),
                     result.export_options);

  add_subcommand(Subcommand::channel_proxy, "channel-proxy", "")->group("");
  CLI::App* relay = add_subcommand(Subcommand::relay, "relay", "");
  add_relay_options(*relay, result, raw);
  for (CLI::App* internal : {relay, add_subcommand(Subcommand::agent, "agent", ""),
                             add_subcommand(Subcommand::supervised_node, "supervised-node", "")}) {
    internal->group("");
    add_node_index(*internal, raw)->required();
  }
}

}  // namespace

uint64_t parse_size_bytes(const std::string& text, const std::string& option_name) {
  char* unit_start = nullptr;
  double size = std::strtod(text.c_str(), &unit_start);
  std::string unit = CLI::detail::to_lower(CLI::detail::trim_copy(unit_start));
  if (const size_t index = std::string_view("kmgt").find(unit[0]); index != std::string::npos) {
    size = std::ldexp(size, 10 * static_cast<int>(index + 1));
    unit.erase(0, unit.size() > 1 && unit[1] == 'i' ? 2 : 1);
  }
  require_condition((unit.empty() || unit == "b") && size >= 1 && size < 0x1p63,
                    "{} '{}' is not a size such as 512M or 8G", option_name, text);
  return static_cast<uint64_t>(size);
}

std::variant<CommandLine, int> parse_command_line(int argument_count,
                                                  const char* const* arguments) {
  CommandLine result;
  RawOptions raw;
  CLI::App app("Distributed shared memory that survives the loss of a machine", "tidemark");
  app.set_version_flag("--version", "tidemark " TIDEMARK_VERSION);
  app.require_subcommand(0, 1);
  app.failure_message([](const CLI::App*, const CLI::Error& error) {
    return fmt::format("tidemark: {}\n{}\n", error.what(),
                       "Usage: tidemark SUBCOMMAND [OPTIONS] -- PROGRAM [ARGUMENTS]; see --help");
  });
  add_subcommands(app, result, raw);

  // Nothing after "--" is interpreted.
  const char* const* end = arguments + argument_count;
  const char* const* separator = std::find(arguments, end, std::string_view("--"));
  try {
    app.parse(static_cast<int>(separator - arguments), arguments);
    if (app.get_subcommands().empty()) throw CLI::RequiredError::Subcommand(1);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageErrorStatus;
  }
  if (separator != end) result.launch.command.assign(separator + 1, end);
  if (result.launch.job.is_doctor) resolve_doctor(result, raw);
  const bool needs_program =
      result.subcommand == Subcommand::run || result.subcommand == Subcommand::node ||
      result.subcommand == Subcommand::agent || result.subcommand == Subcommand::relay ||
      result.subcommand == Subcommand::supervised_node;
  require_condition(!needs_program || !result.launch.command.empty(),
                    "the program is missing; end the command with -- PROGRAM [ARGUMENTS]");
  if (result.subcommand == Subcommand::run || result.subcommand == Subcommand::node) {
    resolve_job(result, raw);
  }
  const JobDescription& job = result.launch.job;
  require_condition(
      job.snapshots.directory.empty() || job.drain_signal_number != job.snapshots.signal_number,
      "--drain-signal and --snapshot-signal are both signal {}", job.drain_signal_number);
  result.node = NodeId{raw.node_index};
  return result;
}

}  // namespace tidemark
