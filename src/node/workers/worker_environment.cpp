#include "node/workers/worker_environment.h"

#include <fmt/format.h>
#include <strings.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "channel/replay_messages.h"
#include "common/memory_budget.h"
#include "common/undo_record.h"
#include "node/workers/library_variables.h"

namespace tidemark {
namespace {

// Returns 0 if the file is absent.
int read_topology_number(int core, const char* file_name) {
  int number = 0;
  std::ifstream(fmt::format("/sys/devices/system/cpu/cpu{}/topology/{}", core, file_name)) >>
      number;
  return number;
}

cpu_set_t get_affinity_mask() {
  cpu_set_t mask;
  CPU_ZERO(&mask);
  ::sched_getaffinity(0, sizeof mask, &mask);
  return mask;
}

// In the result the hardware threads of a core are adjacent, as are the cores of a socket.
std::vector<int> list_usable_cores() {
  const cpu_set_t mask = get_affinity_mask();
  std::vector<std::tuple<int, int, int>> keys;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &mask)) continue;
    keys.emplace_back(read_topology_number(core, "physical_package_id"),
                      read_topology_number(core, "thread_siblings_list"), core);
  }
  std::ranges::sort(keys);
  std::vector<int> cores;
  cores.reserve(keys.size());
  for (const auto& key : keys) cores.push_back(std::get<2>(key));
  return cores;
}

// Returns the cores of `slot_count` slots from `first_slot` on, and at least one.
std::optional<cpu_set_t> select_cores(const HostShare& share, size_t first_slot,
                                      size_t slot_count) {
  static const std::vector<int> kCores = list_usable_cores();
  if (kCores.empty()) return std::nullopt;
  const auto get_core_index = [&](size_t slot) {
    return (size_t{share.node_index} * share.workers_per_node + slot) * kCores.size() /
           (size_t{share.node_count} * share.workers_per_node);
  };
  cpu_set_t mask;
  CPU_ZERO(&mask);
  const size_t first_index = get_core_index(first_slot);
  const size_t end_index = std::max(get_core_index(first_slot + slot_count), first_index + 1);
  for (size_t index = first_index; index < end_index; ++index) CPU_SET(kCores[index], &mask);
  return mask;
}

bool is_thread_binding_requested() {
  if (const char* policy = std::getenv("OMP_PROC_BIND")) return ::strcasecmp(policy, "false") != 0;
  return std::getenv("OMP_PLACES") != nullptr;
}

// mkdir() blocks on a frozen file system, even if the directory exists.
bool create_private_directory(const std::string& path) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 || ::mkdir(path.c_str(), S_IRWXU) == 0;
}

// Creates RestartOptions::get_scratch_path(), and returns the rank's TMPDIR.
std::optional<std::string> create_scratch_directory(const RestartOptions& options, Rank rank) {
  std::string directory = fmt::format("{}/{}", options.scratch_root, to_index(rank));
  if (options.scratch_root.empty() || !create_private_directory(directory)) return std::nullopt;
  if (options.scratch_link_root.empty()) return directory;
  const std::string link = options.get_scratch_path(to_index(rank));
  struct stat status {};
  if (::lstat(link.c_str(), &status) != 0 && ::symlink(directory.c_str(), link.c_str()) != 0)
    return std::nullopt;
  // TMPDIR is not the link itself, which `cp -r`, `tar` and `rm -r` would not follow.
  const std::string path = fmt::format("{}/{}", link, to_index(rank));
  return create_private_directory(path) ? std::optional(path) : std::nullopt;
}

}  // namespace

uint32_t count_usable_cores() {
  const cpu_set_t mask = get_affinity_mask();
  return std::max(CPU_COUNT(&mask), 1);
}

HostShare compute_host_share(const NodeOptions& options) {
  const JobLayout& layout = options.layout;
  const uint32_t node_index = to_index(options.node);
  const auto active_node_count =
      static_cast<uint32_t>(layout.host_indices.size() - layout.spare_count);
  HostShare share{(layout.worker_count + active_node_count - 1) / active_node_count};
  if (!layout.rank_counts.empty()) {
    share.workers_per_node = node_index >= active_node_count ? std::ranges::max(layout.rank_counts)
                                                             : layout.rank_counts[node_index];
  }
  const auto count_host_nodes = [&](size_t end_index) {
    return static_cast<uint32_t>(std::ranges::count(std::span(layout.host_indices).first(end_index),
                                                    layout.host_indices.at(node_index)));
  };
  const uint32_t core_count = count_usable_cores();
  const uint32_t host_node_count = count_host_nodes(layout.host_indices.size());
  // A mask that is too small for the allocations of all nodes is this node's own.
  if (core_count >= uint64_t{options.allocated_core_count} * host_node_count) {
    share.node_count = host_node_count;
    share.node_index = count_host_nodes(node_index);
  }
  share.cores_per_node = core_count / share.node_count;
  share.cores_per_worker = share.cores_per_node / share.workers_per_node;
  return share;
}

unsigned count_background_threads(const HostShare& share) {
  return std::clamp(share.cores_per_node / 2, 1U, 8U);
}

std::vector<int> list_polled_cores(const NodeOptions& options) {
  const HostShare share = compute_host_share(options);
  // Polling would otherwise use cores, or a container's quota, that the job has not asked for.
  const bool fills_own_cores =
      share.node_count == 1 && share.workers_per_node >= share.cores_per_node;
  // Machines of one core paused when they polled; see journal/decisions/idle-polling.md.
  const bool can_gain = options.addresses.size() > 1 && share.cores_per_node > 1;
  const bool is_polling = options.polling_policy == PollingPolicy::automatic
                              ? fills_own_cores && can_gain
                              : options.polling_policy == PollingPolicy::always;
  return is_polling ? list_usable_cores() : std::vector<int>{};
}

bool has_other_hosts(const NodeOptions& options) {
  return std::ranges::any_of(options.addresses, [&](const NodeAddress& address) {
    return address.host != options.addresses.front().host;
  });
}

WorkerSettings build_worker_settings(const NodeOptions& options, Rank rank) {
  const HostShare share = compute_host_share(options);
  WorkerSettings settings{
      rank,
      options.layout.worker_count,
      options.base_address,
      MemoryBudget(options.memory_limit_bytes).get_worker_share_bytes(share.workers_per_node),
      share.cores_per_worker,
      options.restart,
      options.diagnosis.is_checking_races,
      has_other_hosts(options)};
  settings.has_page_orders = options.has_page_orders();
  // A trial job must not change the journal of the real one.
  const std::string& directory = options.snapshots.get_journal_directory();
  if (!directory.empty() && !options.snapshots.accepts_used_directory)
    settings.undo_directory = std::filesystem::absolute(directory) / kUndoDirectoryName;
  return settings;
}

void add_worker_environment(SubprocessOptions& process, const NodeOptions& options, Rank rank,
                            uint32_t slot_index, const WorkerStart& start) {
  const bool is_replay = start.replay.has_value();
  const HostShare share = compute_host_share(options);
  std::vector<std::string>& variables = process.environment;
  variables.push_back(fmt::format("TIDEMARK_RANK={}", to_index(rank)));
  variables.push_back(fmt::format("TIDEMARK_WORKER_COUNT={}", options.layout.worker_count));
  variables.push_back(fmt::format("TIDEMARK_LOCAL_RANK={}", slot_index));
  variables.push_back(fmt::format("{}={}", kCommandHashVariable, hash_command(options.command)));
  if (options.restart.mode == RestartMode::automatic)
    variables.push_back(fmt::format("{}=1", kAutomaticRestartVariable));
  // A restore rebuilds the directory that its checkpoint names.
  if (const auto path = is_replay ? std::nullopt : create_scratch_directory(options.restart, rank))
    variables.push_back("TMPDIR=" + *path);
  std::ranges::move(list_library_variables(start.core_count), std::back_inserter(variables));
  if (!is_thread_binding_requested()) return;
  // An OpenMP runtime binds its threads to the first cores of the process's mask.
  const bool has_own_cores = slot_index < share.workers_per_node;
  process.affinity_mask = has_own_cores ? select_cores(share, slot_index, 1)
                                        : select_cores(share, 0, share.workers_per_node);
  // Restored threads inherit the mask of the initial thread, which must not shrink to one core.
  if (is_replay || !has_own_cores) variables.emplace_back("OMP_PROC_BIND=false");
}

void add_output_trace(SubprocessOptions& process, const NodeOptions& options,
                      const WorkerStart& start) {
  if (start.replay || !has_other_hosts(options)) return;
  process.environment.push_back(fmt::format("{}=1", kTraceOutputsVariable));
  // `git status` would rewrite the index on each host, only to update the times in it. No rank
  // could take that output to another host.
  if (std::getenv("GIT_OPTIONAL_LOCKS") == nullptr)
    process.environment.emplace_back("GIT_OPTIONAL_LOCKS=0");
  // Any other restart runs the wrappers again.
  if (options.restart.mode != RestartMode::automatic) return;
  // With a setup trap, the library is the command's first code. The node reports an absent program.
  if (start.setup_trap != SetupTrapMode::none || !find_executable(process.command.front())) return;
  process.environment.push_back(fmt::format("{}=1", kTraceCommandVariable));
  process.command.insert(process.command.begin(), get_trial_program());
}

}  // namespace tidemark
