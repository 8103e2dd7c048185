#include "cli/launch/snapshot_fallback.h"

#include <spdlog/spdlog.h>

#include "cli/job/hosts.h"
#include "cli/job/secret.h"
#include "snapshot/owned_directory.h"

namespace tidemark {
namespace {

constexpr unsigned kMaxAttemptCount = 3;

// Returns the barrier of the newest generation from which `job` continues exactly. A second start
// in main repeats its outputs, which only the rules of --restart phases exclude.
std::optional<uint64_t> find_exact_generation(const JobDescription& job, bool may_continue) {
  for (const auto& [name, manifest] : read_intact_manifests(job.snapshots.resume_directory)) {
    if (!job.snapshots.can_resume(name.id, manifest.job_id)) continue;
    const bool uses_images = manifest.processes && !job.snapshots.ignores_images;
    if (job.restart.mode == RestartMode::phases && !may_continue) return name.barrier_count;
    if (!uses_images) break;
    if (!manifest.processes->has_images()) continue;
    // Only the lock of a shared journal excludes the nodes that continue.
    if (may_continue && !manifest.is_directory_shared) break;
    return name.barrier_count;
  }
  return std::nullopt;
}

// Another job may have been the first to write to the same directory.
bool has_snapshot_of_job(const std::string& directory, uint64_t job_id) {
  return std::ranges::any_of(read_intact_manifests(directory),
                             [&](const auto& entry) { return entry.second.job_id == job_id; });
}

// A job starts only with most of its nodes, and waits for the silent ones.
void remove_lost_nodes(JobDescription& job, const std::set<NodeId>& lost_nodes) {
  if (lost_nodes.empty() || job.addresses.size() - lost_nodes.size() < job.replica_count) return;
  std::vector<NodeAddress> addresses;
  std::vector<std::string> domain_names;
  std::vector<uint32_t> slot_counts;
  for (uint32_t index = 0; index < job.addresses.size(); ++index) {
    if (lost_nodes.contains(NodeId{index})) continue;
    addresses.push_back(job.addresses[index]);
    if (!job.domain_names.empty()) domain_names.push_back(job.domain_names[index]);
    // A spare that replaces a lost node has the slots of the last other node.
    const std::vector<uint32_t>& counts = job.rank_counts;
    slot_counts.push_back(counts.empty() ? 1 : counts[std::min<size_t>(index, counts.size() - 1)]);
  }
  job.addresses = std::move(addresses);
  job.domain_names = std::move(domain_names);
  job.spare_count -= std::min<uint32_t>(job.spare_count, lost_nodes.size());
  slot_counts.resize(job.addresses.size() - job.spare_count);
  job.rank_counts = divide_ranks(slot_counts, job.worker_count);
}

}  // namespace

bool SnapshotFallback::prepare_attempt(LaunchOptions& options, const LostAttempt& attempt) {
  JobDescription& job = options.job;
  SnapshotOptions& snapshots = job.snapshots;
  snapshots.fallback_checksums.insert(attempt.resume_checksums.begin(),
                                      attempt.resume_checksums.end());
  const uint64_t job_id = compute_manifest_job_id(attempt.key);
  const bool has_own_snapshot = has_snapshot_of_job(snapshots.directory, job_id);
  if (has_own_snapshot) snapshots.resume_directory = snapshots.directory;
  // An attempt that has not even selected its generation has had no effect, and excludes none.
  if (has_own_snapshot || !snapshots.fallback_checksums.empty())
    snapshots.fallback_job_ids.insert(job_id);
  const std::optional<uint64_t> generation = find_exact_generation(job, attempt.may_continue);
  if (!generation) return false;
  const uint64_t barrier_count = *generation;
  if (std::exchange(barrier_count_, barrier_count) != barrier_count) attempt_count_ = 0;
  if (attempt_count_++ == kMaxAttemptCount) {
    spdlog::error("the job has fallen back to its snapshot of barrier {} {} times, and ends",
                  barrier_count, kMaxAttemptCount);
    return false;
  }
  spdlog::warn(
      "the job falls back to its snapshot of barrier {}: it has discarded the later commits, and "
      "may repeat their standard output",
      barrier_count);
  if (options.ssh) remove_lost_nodes(job, attempt.lost_nodes);
  // Another key excludes the nodes of the lost attempt.
  job.job_id = generate_random_text(8);
  return true;
}

}  // namespace tidemark
