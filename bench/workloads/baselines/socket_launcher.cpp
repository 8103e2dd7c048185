#include "workloads/baselines/socket_launcher.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "workloads/baselines/socket_communicator.h"

namespace tidemark::bench {

void add_placement_options(CLI::App& parser, SocketPlacement& placement) {
  parser.add_option("--hosts", placement.hosts, "One address per node")->delimiter(',');
  parser
      .add_option("--node-index", placement.node_index,
                  "This node's index in --hosts; -1 runs all nodes")
      ->check(CLI::Range(-1, 1 << 15));
  parser.add_option("--workers", placement.rank_count, "Total number of ranks")
      ->check(CLI::Range(1, 1 << 15));
  parser.add_option("--base-port", placement.base_port, "Rank r listens on this port + r")
      ->check(CLI::Range(1, 1 << 15));
}

int run_socket_ranks(const SocketPlacement& placement,
                     const std::function<void(Communicator&)>& run_rank) {
  const auto& [hosts, node_index, rank_count, base_port] = placement;
  if (hosts.empty() || rank_count == 0)
    throw std::invalid_argument("--hosts and --workers are required");
  if (node_index >= std::ssize(hosts)) {
    throw std::invalid_argument(
        fmt::format("--node-index {} is not below the host count {}", node_index, hosts.size()));
  }
  const pid_t parent_id = ::getpid();
  for (int rank = 0; rank < rank_count; ++rank) {
    SocketCommunicator communicator(rank, rank_count, hosts, base_port);
    if (node_index >= 0 && communicator.get_node_index(rank) != node_index) continue;
    if (check_system_call(::fork(), "fork") != 0) continue;
    // When one rank fails the parent exits, which ends the others.
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() != parent_id) return 1;
    run_rank(communicator);
    return 0;
  }
  for (int status = 0; ::wait(&status) > 0;) {
    if (WIFSIGNALED(status)) {
      throw std::runtime_error(fmt::format("a rank was terminated by signal {}", WTERMSIG(status)));
    }
    if (status != 0) return 1;
  }
  return 0;
}

}  // namespace tidemark::bench
