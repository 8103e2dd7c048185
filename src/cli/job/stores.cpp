#include "cli/job/stores.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/job/files.h"
#include "cli/job/hosts.h"
#include "etcd/etcd_stores.h"
#include "membership/directory_store.h"
#include "membership/marked_store.h"

namespace tidemark {
namespace {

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

std::shared_ptr<MembershipStore> open_default_store(
    const JobDescription& job, NodeId node, const std::filesystem::path& scratch_directory) {
  if (!has_several_hosts(job.addresses)) {
    return std::make_shared<DirectoryStore>(scratch_directory / "membership");
  }
  return start_managed_etcd({.node = node,
                             .addresses = job.addresses,
                             .key = get_job_key(job),
                             .first_port = get_first_etcd_port(job),
                             .state_directory = scratch_directory,
                             .network_address = find_node_network_address(job, node)});
}

// Returns an empty path if the node needs no marker. TMPDIR would not survive a reboot.
std::filesystem::path get_marker_path(const JobDescription& job, NodeId node) {
  if (!job.run_directory.empty()) return get_node_file_path(job.run_directory, node, "unfinished");
  // `tidemark restart` requires a run directory.
  if (job.has_launcher) return {};
  return get_node_file_path(get_home_directory() / ".local/state/tidemark", node,
                            get_job_fingerprint(job));
}

}  // namespace

std::shared_ptr<MembershipStore> open_membership_store(
    const JobDescription& job, NodeId node, const std::filesystem::path& scratch_directory) {
  if (!job.membership_directory.empty() || !job.etcd_endpoints.empty()) {
    return open_external_store(job);
  }
  std::shared_ptr<MembershipStore> store = open_default_store(job, node, scratch_directory);
  const std::filesystem::path marker_path = get_marker_path(job, node);
  if (marker_path.empty()) return store;
  const bool is_resuming = !job.snapshots.resume_directory.empty();
  // A job that resumes from a snapshot does not begin at step 0.
  if (is_resuming) std::filesystem::remove(marker_path);
  return std::make_shared<MarkedStore>(std::move(store), marker_path, get_job_fingerprint(job));
}

}  // namespace tidemark
