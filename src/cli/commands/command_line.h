#pragma once

#include <variant>

#include "cli/commands/drain_command.h"
#include "cli/commands/export_command.h"
#include "cli/commands/job_requests.h"
#include "cli/commands/output_command.h"
#include "cli/launch/launch_options.h"

namespace tidemark {

inline constexpr int kUsageErrorStatus = 2;

enum class Subcommand : uint8_t {
  run,
  node,
  restart,
  status,
  snapshot,
  drain,
  output,
  export_region,
  agent,
  relay,
  supervised_node,
  channel_proxy
};

// Checked options with their defaults filled in. For `node`, the job lacks its secret, and its ID
// unless one was given. `doctor` becomes `run` or `node`, with JobDescription::is_doctor.
struct CommandLine {
  Subcommand subcommand = Subcommand::run;
  LaunchOptions launch;
  NodeId node{};
  // A relay supervises this many nodes, starting at `node`.
  uint32_t relayed_node_count = 0;
  std::string secret_file;
  // Identifies the step of srun in the default job ID.
  std::string job_id_prefix;
  ExportOptions export_options;
  RequestOptions request;
  DrainOptions drain;
  OutputOptions output;
};

// Returns an exit status instead if the help, the version or an error has been printed. Throws
// std::invalid_argument for options that contradict each other.
std::variant<CommandLine, int> parse_command_line(int argument_count, const char* const* arguments);

// Parses sizes such as "4096", "512M", "1.5 GiB" and "2gb". All units are powers of 1024.
uint64_t parse_size_bytes(const std::string& text, const std::string& option_name);

}  // namespace tidemark
