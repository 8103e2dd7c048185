#include "cli/job/job_description.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <filesystem>

#include "cli/job/hosts.h"
#include "cli/job/resources.h"
#include "common/signal_watcher.h"
#include "transport/network_interface.h"

namespace tidemark {

// NOLINTBEGIN
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RestartOptions, mode, replication, max_replay_time_ms, directory,
                                   common_directories, restore_prefix, openmp, has_exclusive_pages,
                                   has_unconfirmed_acquires, has_early_release)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeAddress, host, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SnapshotOptions, directory, interval_ms, signal_number,
                                   resume_directory, ignores_images, fallback_checksums,
                                   fallback_job_ids)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DiagnosisOptions, is_checking_races, is_profiling,
                                   is_measuring_memory, is_tracing, has_trace_per_node,
                                   long_wait_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobDescription, addresses, domain_names, worker_count,
                                   rank_counts, spare_count, replica_count, failure_timeout_ms,
                                   start_timeout_ms, unavailable_timeout_ms, memory_limit_bytes,
                                   base_address, job_id, secret, is_encrypted, network,
                                   membership_directory, etcd_endpoints, etcd_port, run_directory,
                                   has_launcher, is_verbose, is_interactive, stencil_policy,
                                   polling_policy, restart, snapshots, diagnosis, is_doctor,
                                   doctor_grid_size_bytes, drain_signal_number, reorders_pages)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeResult, exit_status, reason, report, is_job_result)
// NOLINTEND

namespace {

std::string describe_layout(const JobDescription& job) {
  auto layout = nlohmann::json::array(
      {job.addresses, job.worker_count, job.rank_counts, job.spare_count, job.replica_count,
       job.base_address, job.diagnosis.is_checking_races, job.is_doctor,
       job.snapshots.directory.empty(), job.snapshots.resume_directory.empty(), job.restart.mode,
       job.restart.replication, job.restart.has_exclusive_pages});
  if (job.reorders_pages) layout.push_back("--reorder-pages");
  if (!job.domain_names.empty()) layout.push_back(get_domain_indices(job.domain_names));
  return layout.dump();
}

std::string format_digest(const JobKey& digest) {
  return fmt::format("{:02x}", fmt::join(digest.begin(), digest.begin() + 8, ""));
}

}  // namespace

JobLayout get_job_layout(const JobDescription& job) {
  return {.worker_count = job.worker_count,
          .replica_count = job.replica_count,
          .spare_count = job.spare_count,
          .host_indices = get_host_indices(job.addresses),
          .rank_counts = job.rank_counts,
          .prepares_moves = true,
          .domain_indices = get_domain_indices(job.domain_names)};
}

JobKey get_job_key(const JobDescription& job) {
  return derive_job_key(job.secret, job.job_id + describe_layout(job));
}

std::string get_job_fingerprint(const JobDescription& job) {
  const JobKey key = get_job_key(job);
  return format_digest(derive_job_key(std::string(key.begin(), key.end()), "fingerprint"));
}

std::string get_default_job_id(const JobDescription& job, const std::vector<std::string>& command) {
  std::vector<std::string> words = {describe_layout(job), std::filesystem::current_path(),
                                    job.run_directory, job.snapshots.directory,
                                    job.snapshots.resume_directory};
  words.insert(words.end(), command.begin(), command.end());
  return format_digest(derive_job_key(job.secret, fmt::format("job ID {}", words)));
}

std::string find_node_network_address(const JobDescription& job, NodeId node) {
  if (job.network.empty() || is_loopback_host(job.addresses.at(to_index(node)).host)) return {};
  return find_network_address(job.network);
}

size_t get_retained_input_size(const JobDescription& job) {
  constexpr uint64_t kMaxSize = uint64_t{64} << 20;
  constexpr uint64_t kMemoryLimitDivisor = 64;
  if (job.has_launcher) return job.restart.mode == RestartMode::automatic ? kMaxSize : 0;
  // The bytes count towards the memory of a standalone node.
  return std::min(kMaxSize,
                  (job.memory_limit_bytes != 0 ? job.memory_limit_bytes : get_host_memory_bytes()) /
                      kMemoryLimitDivisor);
}

// Unlike JSON text, MessagePack accepts paths that are not UTF-8.
void reserve_job_signals(const JobDescription& job) {
  if (!job.snapshots.directory.empty()) reserve_signal(job.snapshots.signal_number);
  if (job.drain_signal_number != 0) reserve_signal(job.drain_signal_number);
}

std::string encode_job(const JobDescription& job) {
  std::string bytes;
  nlohmann::json::to_msgpack(job, bytes);
  return bytes;
}

JobDescription decode_job(const std::string& text) {
  // The parser's own message would quote the text, which contains the secret.
  const auto json = nlohmann::json::from_msgpack(text, /*strict=*/true, /*allow_exceptions=*/false);
  if (json.is_discarded()) throw std::runtime_error("the launcher's job description is incomplete");
  return json.get<JobDescription>();
}

std::string encode_result(const NodeResult& result) {
  return nlohmann::json(result).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

NodeResult decode_result(const std::string& text) {
  return nlohmann::json::parse(text).get<NodeResult>();
}

}  // namespace tidemark
