#include "cli/job/stores.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cli/job/files.h"
#include "cli/job/hosts.h"
#include "cli/job/secret.h"
#include "etcd/managed/managed_store.h"
#include "etcd/managed/port_check.h"
#include "etcd/managed/voter_placement.h"
#include "membership/planning/job_record.h"
#include "membership/store/directory_store.h"
#include "membership/store/local_store.h"
#include "membership/store/marked_store.h"

namespace tidemark {
namespace {

constexpr uint32_t kMaxConcurrentSwapCount = 8;

bool has_external_store(const JobDescription& job) {
  return !job.membership_directory.empty() || !job.etcd_endpoints.empty();
}

std::shared_ptr<MembershipStore> open_external_store(const JobDescription& job) {
  const std::string name = job.job_id + "-" + get_job_fingerprint(job);
  if (!job.etcd_endpoints.empty()) return open_etcd_store({job.etcd_endpoints, name});
  return std::make_shared<DirectoryStore>(std::filesystem::path(job.membership_directory) / name);
}

uint16_t get_first_etcd_port(const JobDescription& job) {
  if (job.etcd_port != 0) return job.etcd_port;
  uint16_t max_port = 0;
  for (const NodeAddress& address : job.addresses) max_port = std::max(max_port, address.port);
  if (max_port == UINT16_MAX) throw std::runtime_error("no port follows 65535; pass --etcd-port");
  return max_port + 1;
}

ManagedEtcdOptions get_etcd_options(const JobDescription& job, NodeId node) {
  return {.node = node,
          .addresses = job.addresses,
          .key = get_job_key(job),
          .first_port = get_first_etcd_port(job),
          .network_address = find_node_network_address(job, node),
          .domain_indices = get_domain_indices(job.domain_names)};
}

// Opens a LocalStore in a directory of /dev/shm that has the name of `scratch_directory`.
std::shared_ptr<MembershipStore> open_store_in_memory(
    const std::filesystem::path& scratch_directory, const LocalStore::Capacity& capacity) {
  struct Owner {
    Owner(const std::string& name, const LocalStore::Capacity& capacity)
        : directory("/dev/shm/" + name.substr(0, name.rfind('+') + 1),
                    name.substr(name.rfind('+') + 1)),
          store(directory.get_path() / "membership", capacity) {}

    LockedDirectory directory;
    LocalStore store;
  };
  const auto owner = std::make_shared<Owner>(scratch_directory.filename(), capacity);
  return {owner, &owner->store};
}

std::shared_ptr<MembershipStore> open_default_store(
    const JobDescription& job, NodeId node, const std::filesystem::path& scratch_directory) {
  if (!has_several_hosts(job.addresses)) {
    const auto node_count = static_cast<uint32_t>(job.addresses.size());
    const LocalStore::Capacity capacity{
        membership::compute_max_record_size({node_count, job.worker_count, job.replica_count}),
        std::min(node_count, kMaxConcurrentSwapCount) + 1};
    try {
      return std::make_shared<LocalStore>(scratch_directory / "membership", capacity);
    } catch (const std::system_error& error) {
      // A file system without a page cache refuses MAP_SHARED with one of these, for every node.
      if (error.code() != std::errc::no_such_device && error.code() != std::errc::invalid_argument)
        throw;
      return open_store_in_memory(scratch_directory, capacity);
    }
  }
  for (const NodeAddress& address : job.addresses) {
    if (address.host.find('%') == std::string::npos) continue;
    throw std::invalid_argument(fmt::format(
        "etcd does not accept the scoped IPv6 address {}; list another address or a name, or pass "
        "--membership-directory",
        address.host));
  }
  // A member does not use `scratch_directory`, which may have been purged when it starts.
  ManagedEtcdOptions options = get_etcd_options(job, node);
  if (job.failure_timeout_ms != 0)
    options.failure_timeout = std::chrono::milliseconds(job.failure_timeout_ms);
  // Each run of a launcher has its own key.
  if (!job.has_launcher) {
    options.ended_job_path = get_node_file_path(
        job.run_directory.empty() ? get_state_directory().string() : job.run_directory, node,
        "ended");
  }
  return start_managed_etcd(options);
}

// Returns nothing if the node needs no marker. TMPDIR would not survive a reboot.
std::optional<MarkedStore::Paths> get_marker_paths(const JobDescription& job, NodeId node) {
  if (!job.run_directory.empty()) {
    return {{get_node_file_path(job.run_directory, node, "unfinished"),
             get_node_file_path(job.run_directory, node, "finished")}};
  }
  // `tidemark restart` requires a run directory.
  if (job.has_launcher) return std::nullopt;
  const std::string path =
      get_node_file_path(get_state_directory(), node, get_job_fingerprint(job));
  return {{path, path + ".finished"}};
}

// Returns the value of the first swap on `store`, which is a random one unless it had a value.
std::string swap_first_value(MembershipStore& store, const JobDescription& job) {
  const auto deadline =
      std::chrono::steady_clock::now() + std::chrono::milliseconds(job.start_timeout_ms) / 2;
  while (true) {
    try {
      std::ignore = store.compare_and_swap(0, generate_random_text(8));
      store.verify_storage();
      if (const std::optional<StoredValue> stored = store.read_value()) return stored->value;
      throw StoreUnavailable("the store is empty after a swap");
    } catch (const StoreUnavailable&) {
      if (std::chrono::steady_clock::now() > deadline) throw;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

}  // namespace

std::string probe_membership_store(const JobDescription& job, NodeId node) {
  JobDescription probe_job = job;
  probe_job.job_id += "-probe";
  if (has_external_store(job)) return swap_first_value(*open_external_store(probe_job), job);

  const NodeAddress& own_address = job.addresses.at(to_index(node));
  const auto is_on_this_host = [&](const NodeAddress& address) {
    return address.host == own_address.host;
  };
  // The trial job proves the directory of a job on one host.
  if (!has_several_hosts(job.addresses) ||
      std::any_of(job.addresses.begin(), job.addresses.begin() + to_index(node), is_on_this_host)) {
    return {};
  }
  const ScratchDirectory directory(get_job_fingerprint(probe_job));
  swap_first_value(*start_managed_etcd({.addresses = {own_address},
                                        .key = get_job_key(probe_job),
                                        .first_port = get_first_etcd_port(job),
                                        .state_directory = directory.get_path()}),
                   job);
  return {};
}

std::vector<NodeId> list_store_voters(const JobDescription& job) {
  if (has_external_store(job) || !has_several_hosts(job.addresses)) return {};
  return etcd::select_initial_nodes(job.addresses, get_domain_indices(job.domain_names));
}

PeerCheck open_store_ports(const JobDescription& job, NodeId node) {
  if (has_external_store(job) || !has_several_hosts(job.addresses)) return {};
  return std::bind_front(&etcd::PortSurvey::find_blocked_ports,
                         std::make_shared<etcd::PortSurvey>(get_etcd_options(job, node)));
}

std::shared_ptr<MembershipStore> open_membership_store(
    const JobDescription& job, NodeId node, const std::filesystem::path& scratch_directory) {
  if (has_external_store(job)) return open_external_store(job);
  std::shared_ptr<MembershipStore> store = open_default_store(job, node, scratch_directory);
  const std::optional<MarkedStore::Paths> paths = get_marker_paths(job, node);
  if (!paths) return store;
  if (can_replace_lost_job(job)) std::filesystem::remove(paths->unfinished);
  return std::make_shared<MarkedStore>(std::move(store), *paths, get_job_fingerprint(job),
                                       job.addresses.size());
}

}  // namespace tidemark
