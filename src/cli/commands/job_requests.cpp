#include "cli/commands/job_requests.h"

#include <spdlog/spdlog.h>

#include "cli/job/files.h"
#include "common/files.h"
#include "diagnosis/job_status.h"
#include "diagnosis/request_files.h"
#include "snapshot/owned_directory.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using nlohmann::json;
using Clock = std::chrono::steady_clock;

constexpr auto kWatchInterval = 2s;
constexpr auto kSnapshotPollInterval = 250ms;
// The timeout covers the node's own wait for members that do not answer.
constexpr auto kReplyTimeout = 5s;
// As many as the nodes that accept requests.
constexpr unsigned kMaxAttemptCount = 3;

// Returns the statuses of those directories that have a running job. A request is repeated if the
// node that has accepted it does not reply, because that node may have failed. The wait also ends
// once `has_job_stopped` holds.
std::map<fs::path, json> query_jobs(const std::vector<fs::path>& directories,
                                    const RequestOptions& options,
                                    const json& request_body = json::object(),
                                    const std::function<bool()>& has_job_stopped = {},
                                    unsigned attempt_count = kMaxAttemptCount) {
  std::map<fs::path, PendingRequest> requests;
  for (const fs::path& directory : directories) {
    try {
      requests.try_emplace(directory, directory, request_body);
    } catch (const std::exception&) {
      // A job removes its temporary directory when it ends.
      if (!options.run_directory.empty()) throw;
    }
  }
  std::map<fs::path, json> statuses;
  std::vector<fs::path> unanswered_directories;
  const auto deadline = Clock::now() + std::chrono::milliseconds(options.timeout_ms);
  while (!requests.empty()) {
    std::this_thread::sleep_for(kReplyPollInterval);
    if (has_job_stopped && has_job_stopped()) return {};
    std::erase_if(requests, [&](const auto& entry) {
      const auto& [directory, request] = entry;
      if (std::optional<json> reply = request.read_reply()) {
        statuses[directory] = std::move(*reply);
        return true;
      }
      if (!fs::exists(directory)) return true;
      const bool is_accepted = request.is_accepted();
      if (Clock::now() <= deadline + (is_accepted ? kReplyTimeout : 0s)) return false;
      if (is_accepted) unanswered_directories.push_back(directory);
      return true;
    });
  }
  if (attempt_count > 1 && !unanswered_directories.empty()) {
    statuses.merge(query_jobs(unanswered_directories, options, request_body, has_job_stopped,
                              attempt_count - 1));
  }
  return statuses;
}

std::map<fs::path, json> find_running_jobs(const RequestOptions& options) {
  std::map<fs::path, json> statuses = query_jobs(find_job_directories(options), options);
  if (!statuses.empty()) return statuses;
  throw std::runtime_error(describe_missing_job(options));
}

void print_statuses(std::map<fs::path, json>& statuses, const RequestOptions& options) {
  std::string text;
  if (options.is_watching && !options.is_json) text = ::isatty(STDOUT_FILENO) ? "\33[H\33[J" : "\n";
  for (auto& [directory, status] : statuses) {
    status["directory"] = directory.string();
    if (options.barriers_per_step != 0 || options.is_json) {
      status["steps_per_hour"] =
          status.at("barriers_per_hour").get<double>() / std::max(options.barriers_per_step, 1U);
    }
    if (options.is_json) {
      text += status.dump(-1, ' ', false, json::error_handler_t::replace) + "\n";
      continue;
    }
    if (statuses.size() > 1)
      text += fmt::format("job with --run-directory {}\n", directory.string());
    text += format_job_status(status) + "\n";
  }
  write_text(STDOUT_FILENO, text, "writing the status");
}

std::vector<fs::path> list_directories(const std::map<fs::path, json>& statuses) {
  std::vector<fs::path> directories;
  directories.reserve(statuses.size());
  for (const auto& [directory, status] : statuses) directories.push_back(directory);
  return directories;
}

json get_only_status(const std::map<fs::path, json>& statuses) {
  if (!statuses.empty()) return statuses.begin()->second;
  throw std::runtime_error("the job ended or stopped answering before the snapshot was complete");
}

// Such a status may come from a node that is cut off and has been evicted.
bool is_from_minority(const json& status) {
  const auto count_nodes = [&](const char* state) {
    return std::ranges::count_if(status.at("nodes"),
                                 [&](const json& node) { return node.at("state") == state; });
  };
  return status.contains("epoch") && count_nodes("silent") >= count_nodes("member");
}

json send_snapshot_request(const std::vector<fs::path>& directories,
                           const RequestOptions& options) {
  for (;;) {
    json status = get_only_status(query_jobs(directories, options, {{"snapshot", true}}));
    if (status.contains("error")) throw std::runtime_error(status["error"].get<std::string>());
    if (!is_from_minority(status)) return status;
  }
}

// Returns the path of a manifest, other than `old_names`, at which a job has stopped.
std::optional<fs::path> find_final_manifest(const fs::path& directory,
                                            const std::set<SnapshotFileName>& old_names) {
  revalidate_directory(directory);
  for (const SnapshotFileName& name : list_manifests(directory)) {
    try {
      if (!old_names.contains(name) &&
          is_stop_confirmed(directory, name,
                            decode_manifest(read_manifest_text(directory, name)))) {
        return directory / format_file_name(name);
      }
    } catch (const DamagedSnapshot&) {
      continue;
    }
  }
  return std::nullopt;
}

// The job ends without a reply, so only its manifest tells a stop from a failure.
int stop_job(const std::vector<fs::path>& directories, const RequestOptions& options,
             const json& first_status) {
  const json& barrier_count = first_status.at("barrier_count");
  const fs::path snapshot_directory = first_status.value("snapshot_directory", "");
  const std::set<SnapshotFileName> old_names = list_files(snapshot_directory);
  std::optional<fs::path> manifest_path;
  const auto has_job_stopped = [&] {
    manifest_path = find_final_manifest(snapshot_directory, old_names);
    return manifest_path.has_value();
  };
  const json stop_request{{"snapshot", true}, {"stop", true}};
  for (json request_body = stop_request;; std::this_thread::sleep_for(kSnapshotPollInterval)) {
    const auto statuses = query_jobs(directories, options, request_body, has_job_stopped);
    if (statuses.empty() && has_job_stopped()) break;
    const json status = get_only_status(statuses);
    if (status.contains("error")) throw std::runtime_error(status["error"].get<std::string>());
    const json& snapshot = status.at("last_snapshot");
    const bool is_stopping = status.value("is_stop_requested", false);
    if (!is_stopping && !snapshot.is_null() && snapshot.at("barrier_count") > barrier_count &&
        snapshot.at("manifest_path") == "") {
      throw std::runtime_error(format_snapshot(snapshot) + "; the job continues");
    }
    // The node that held the request may have failed.
    request_body = is_stopping ? json::object() : stop_request;
  }
  const json snapshot{
      {"barrier_count", parse_file_name(manifest_path->filename()).value().barrier_count},
      {"manifest_path", *manifest_path},
      {"error", ""}};
  write_text(STDOUT_FILENO, format_snapshot(snapshot) + "\n", "writing the result");
  return 0;
}

}  // namespace

std::vector<fs::path> find_job_directories(const RequestOptions& options) {
  if (options.run_directory.empty()) return find_scratch_directories();
  if (fs::is_directory(options.run_directory)) return {options.run_directory};
  throw std::invalid_argument("--run-directory " + options.run_directory + " is not a directory");
}

std::string describe_missing_job(const RequestOptions& options) {
  if (options.run_directory.empty()) {
    return "no job of yours answers on this host; use the job's first host and its TMPDIR, or pass "
           "its --run-directory";
  }
  return fmt::format("no job of yours with --run-directory {} answered within {} s (--timeout)",
                     options.run_directory, static_cast<double>(options.timeout_ms) / 1000);
}

std::string describe_ambiguous_job(size_t job_count) {
  return fmt::format(
      "{} jobs run on this host; select one with the --run-directory that "
      "`tidemark status` prints",
      job_count);
}

int print_status(const RequestOptions& options) {
  auto statuses = find_running_jobs(options);
  while (!statuses.empty()) {
    print_statuses(statuses, options);
    if (!options.is_watching) return 0;
    std::this_thread::sleep_for(kWatchInterval);
    statuses = query_jobs(list_directories(statuses), options);
  }
  spdlog::warn("the job has ended, or no longer answers");
  return 0;
}

int request_snapshot(const RequestOptions& options) {
  const std::map<fs::path, json> first_statuses = find_running_jobs(options);
  const std::vector<fs::path> directories = list_directories(first_statuses);
  if (directories.size() > 1) throw std::runtime_error(describe_ambiguous_job(directories.size()));
  // The reply to the request may already count the barrier of its snapshot.
  json first_status = get_only_status(first_statuses);
  while (is_from_minority(first_status))
    first_status = get_only_status(query_jobs(directories, options));
  if (!first_status.contains("epoch")) throw std::runtime_error("the job has not formed yet");
  if (options.is_stopping) return stop_job(directories, options, first_status);
  const json& first_barrier_count = first_status.at("barrier_count");
  json status = send_snapshot_request(directories, options);
  for (json previous_status = first_status;;) {
    const json snapshot = status.at("last_snapshot");
    if (!snapshot.is_null() && snapshot.at("barrier_count") > first_barrier_count) {
      if (snapshot.at("manifest_path") == "") throw std::runtime_error(format_snapshot(snapshot));
      write_text(STDOUT_FILENO, format_snapshot(snapshot) + "\n", "writing the result");
      return 0;
    }
    std::this_thread::sleep_for(kSnapshotPollInterval);
    // The node that held the request may have failed. If it was a barrier behind the others, it has
    // taken a snapshot of `first_barrier_count` for the requested one.
    const bool is_request_lost =
        previous_status["epoch"] != status["epoch"] ||
        (previous_status["last_snapshot"] != snapshot && !snapshot.is_null() &&
         snapshot.at("barrier_count") == first_barrier_count);
    if (is_request_lost) send_snapshot_request(directories, options);
    previous_status = status;
    status = get_only_status(query_jobs(directories, options));
  }
}

}  // namespace tidemark
