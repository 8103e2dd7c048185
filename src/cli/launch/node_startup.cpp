#include "cli/launch/node_startup.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include "cli/job/ports.h"
#include "cli/launch/delegated_nodes.h"
#include "cli/launch/local_nodes.h"

namespace tidemark {
namespace {

// Returns the number of nodes that one process can supervise. Throws if even relays need more open
// files.
size_t compute_group_size(size_t node_count) {
  constexpr size_t kDescriptorsPerChild = 3;
  // The additional descriptor is a port reservation.
  constexpr size_t kDescriptorsPerNode = kDescriptorsPerChild + 1;
  constexpr size_t kOtherDescriptorCount = 32;
  const auto limit = static_cast<size_t>(::sysconf(_SC_OPEN_MAX));
  const size_t available_count = limit - std::min(limit, kOtherDescriptorCount);
  const size_t group_size = available_count / kDescriptorsPerNode;
  // The supervisor holds one group's port reservations at a time.
  if (node_count <= group_size * ((available_count - group_size) / kDescriptorsPerChild)) {
    return group_size;
  }
  throw std::runtime_error(
      fmt::format("ulimit -Hn is {}, which is too low to launch {} nodes; raise it to 1024", limit,
                  node_count));
}

// Hosts may mount a directory at the path of a symbolic link that leads to it here. The directory
// in which this host finds the program is the last resort of the hosts' PATH.
std::string build_remote_setup(const std::string& program) {
  const std::unique_ptr<char, decltype(&std::free)> logical_path(::get_current_dir_name(),
                                                                 std::free);
  std::string setup = fmt::format("{{ cd {} 2>/dev/null || cd {}; }}",
                                  quote_for_shell(std::filesystem::current_path().string()),
                                  quote_for_shell(logical_path ? logical_path.get() : ""));
  if (const auto path = find_executable(program); path && program.find('/') == std::string::npos) {
    setup += " && export PATH=\"$PATH\":" + quote_for_shell(path->parent_path().string());
  }
  return setup;
}

std::vector<std::string> build_ssh_arguments(const LaunchOptions& options, const SshOptions& ssh,
                                             const std::string& setup, NodeId node) {
  const std::string executable =
      ssh.remote_executable.empty() ? get_own_executable().string() : ssh.remote_executable;
  const std::string& program = options.command.front();
  const std::string remote_command =
      fmt::format("{} && exec {} agent --node-index {} -- {}", setup, quote_for_shell(executable),
                  to_index(node), quote_for_shell(program));
  // ssh runs in the background, where it cannot prompt, and a terminal would echo the secret.
  return {"-T",          "-o", "BatchMode=yes", "--", options.job.addresses.at(to_index(node)).host,
          remote_command};
}

std::vector<std::string> build_relay_command(const LaunchOptions& options,
                                             const std::vector<NodeId>& nodes) {
  std::vector<std::string> command = {get_own_executable(), "relay",
                                      fmt::format("--node-index={}", to_index(nodes.front())),
                                      fmt::format("--nodes={}", nodes.size())};
  if (options.ssh) {
    command.insert(command.end(), {"--ssh-command", options.ssh->command, "--remote-executable",
                                   options.ssh->remote_executable});
  }
  command.emplace_back("--");
  command.insert(command.end(), options.command.begin(), options.command.end());
  return command;
}

// Variables travel on the connection, because other users can read a command line.
void send_job(NodeSet& delegates, const LaunchOptions& options) {
  for (const std::string& variable : options.variables) {
    delegates.send_command({ControlKind::set_variable, kAllNodes, variable});
  }
  rlimit stack_limit{};
  check_system_call(::getrlimit(RLIMIT_STACK, &stack_limit), "getrlimit");
  delegates.send_command(
      {ControlKind::raise_stack_limit, kAllNodes, std::to_string(stack_limit.rlim_cur)});
  delegates.send_command({ControlKind::start_job, kAllNodes, encode_job(options.job)});
}

}  // namespace

std::string quote_for_shell(std::string_view text) {
  std::string word = "'";
  for (char character : text) word += character == '\'' ? "'\\''" : std::string(1, character);
  return word + "'";
}

std::unique_ptr<NodeSet> start_node_group(asio::io_context& io_context,
                                          const LaunchOptions& options,
                                          const std::vector<NodeId>& nodes,
                                          NodeEventHandler on_event) {
  if (!options.ssh) {
    for (const std::string& variable : options.variables) {
      const size_t separator = variable.find('=');
      ::setenv(variable.substr(0, separator).c_str(), variable.c_str() + separator + 1, 1);
    }
    return std::make_unique<LocalNodes>(io_context, options.job, options.command, nodes,
                                        std::move(on_event));
  }
  auto agents =
      std::make_unique<DelegatedNodes>(io_context, DelegateKind::agent, std::move(on_event));
  const std::string setup = build_remote_setup(options.command.front());
  for (const NodeId node : nodes) {
    agents->start_agent(node, options.ssh->command,
                        build_ssh_arguments(options, *options.ssh, setup, node));
  }
  // The remote command is one argument of ssh and of the login shell, so Linux limits it to 128
  // KiB.
  for (size_t index = 1; index < options.command.size(); ++index) {
    agents->send_command({ControlKind::add_argument, kAllNodes, options.command[index]});
  }
  send_job(*agents, options);
  return agents;
}

StartedJob start_all_nodes(asio::io_context& io_context, LaunchOptions options,
                           NodeEventHandler on_event) {
  const size_t node_count = options.job.addresses.size();
  const size_t group_size = compute_group_size(node_count);
  if (node_count <= group_size) {
    const std::vector<NodeId> nodes = list_nodes(0, node_count);
    StartedJob job{reserve_missing_ports(options.job, nodes)};
    job.nodes = start_node_group(io_context, options, nodes, std::move(on_event));
    job.key = get_job_key(options.job);
    return job;
  }
  auto relays =
      std::make_unique<DelegatedNodes>(io_context, DelegateKind::relay, std::move(on_event));
  for (size_t first = 0; first < node_count; first += group_size) {
    const std::vector<NodeId> nodes = list_nodes(first, std::min(first + group_size, node_count));
    const std::vector<FileDescriptor> reservations = reserve_missing_ports(options.job, nodes);
    ChildOptions relay{.command = build_relay_command(options, nodes)};
    // The relay keeps the reservations open until it exits.
    for (const FileDescriptor& socket : reservations)
      relay.descriptors[socket.get()] = socket.get();
    relays->start_delegate(nodes, std::move(relay));
  }
  send_job(*relays, options);
  return {.nodes = std::move(relays), .key = get_job_key(options.job)};
}

}  // namespace tidemark
