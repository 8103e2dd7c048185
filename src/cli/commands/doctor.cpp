#include "cli/commands/doctor.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "channel/node_memory.h"
#include "cli/job/files.h"
#include "cli/job/hosts.h"
#include "cli/job/stores.h"
#include "cli/job/survival.h"
#include "cli/launch/local_nodes.h"
#include "common/pages.h"
#include "diagnosis/link_survey.h"
#include "membership/planning/placed_load.h"
#include "node/memory/memory_controller.h"
#include "node/runtime/descriptor_budget.h"

namespace tidemark {
namespace {

using nlohmann::json;

constexpr double kGibibyte = 1 << 30;
constexpr uint64_t kDefaultMaxMapCount = 65530;
// The count covers TransportOptions::max_connection_count and the descriptors of the workers.
constexpr uint64_t kRecommendedOpenFileCount = 1024;
// A step has round trips for a commit, and for the way up and down the barrier's tree.
constexpr double kRoundTripsPerStep = 3;

std::string read_setting(const std::filesystem::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  // A list of choices has the current one in brackets.
  const size_t start = line.find('[');
  if (start != std::string::npos) return line.substr(start + 1, line.find(']') - start - 1);
  return line.empty() ? "unknown" : line;
}

uint64_t get_limit(int resource) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  return limit.rlim_cur;
}

size_t count_active_nodes(const JobDescription& job) {
  return job.addresses.size() - job.spare_count;
}

void find_errors(const std::filesystem::path& root, json& errors) {
  if (read_setting(root / "proc/sys/vm/overcommit_memory") == "2") {
    errors.push_back("vm.overcommit_memory is 2, which counts reserved address space as memory");
  }
}

void check_resource_limits(const JobShape& shape, json& errors, json& warnings) {
  // Beside the regions, a process needs this for its code, stacks, heaps and first chunks.
  constexpr uint64_t kBaseAddressSpaceBytes = uint64_t{2} << 30;
  constexpr uint64_t kBaseDataBytes = uint64_t{1} << 30;
  // A process maps the ranges that it accesses once to this many more times.
  constexpr uint64_t kMaxMappingCount = 4;
  const uint64_t grid_bytes = shape.mapped_bytes;
  const uint64_t address_space_bytes = kBaseAddressSpaceBytes + grid_bytes;
  const uint64_t file_bytes = NodeMemory::get_file_size(kChunkSize + grid_bytes + 1);
  const uint64_t diff_bytes = shape.get_load_after_failure().shard_count * shape.get_shard_bytes();
  for (const auto& [option, resource, min_bytes, max_bytes] :
       {std::tuple{'v', RLIMIT_AS, address_space_bytes + shape.get_shard_bytes(),
                   address_space_bytes + kMaxMappingCount * grid_bytes},
        std::tuple{'d', RLIMIT_DATA, uint64_t{0}, kBaseDataBytes + diff_bytes},
        std::tuple{'f', RLIMIT_FSIZE, file_bytes, file_bytes}}) {
    if (const uint64_t limit = get_limit(resource); limit < min_bytes) {
      errors.push_back(fmt::format("ulimit -{} is {} KiB, but the job needs at least {} KiB",
                                   option, limit >> 10, min_bytes >> 10));
    } else if (limit < max_bytes) {
      warnings.push_back(fmt::format("ulimit -{} is {} KiB, but the job may need up to {} KiB",
                                     option, limit >> 10, max_bytes >> 10));
    }
  }
}

JobLayout get_memory_layout(const JobDescription& job) {
  JobLayout layout = get_job_layout(job);
  layout.worker_count = std::max<uint32_t>(job.worker_count, count_active_nodes(job));
  return layout;
}

JobShape get_memory_shape(const JobDescription& job, NodeId node = {}) {
  const JobLayout layout = get_memory_layout(job);
  JobShape shape = get_initial_shape(layout, !job.snapshots.directory.empty());
  shape.mapped_bytes = job.doctor_grid_size_bytes;
  shape.has_detached_replays = job.restart.replication == ReplicationMode::replay;
  if (job.rank_counts.empty()) return shape;
  shape.placed_load = forecast_placed_load(layout, plan_full_configuration(layout), node);
  return shape;
}

// Returns the forecast for the lost domain that leaves `node` the most shards, if they do not fit.
std::string forecast_domain_loss(const JobDescription& job, const MemoryBudget& budget,
                                 NodeId node) {
  if (job.domain_names.empty()) return {};
  const JobLayout layout = get_memory_layout(job);
  const Configuration configuration = plan_full_configuration(layout);
  JobShape shape = get_memory_shape(job, node);
  std::string description;
  uint64_t max_load = 0;
  for (const auto& [name, nodes] : list_domain_nodes(job)) {
    const auto next = plan_change(layout, configuration, {.evicted_nodes = nodes});
    if (!next) continue;
    const ShardLoad load = count_loads(layout, *next)[to_index(node)];
    if (load.rank_count == 0 || load.shard_count + load.rank_count <= max_load) continue;
    shape.placed_load = {load, load};
    RecoveryForecast forecast = budget.forecast_recovery(shape, "domain " + name);
    if (forecast.description.empty()) continue;
    max_load = load.shard_count + load.rank_count;
    description = std::move(forecast.description);
  }
  return description;
}

// The options do not tell the program's layout, so the answer names the layouts that it covers.
std::string describe_fitting_layouts(const JobDescription& job, const json& nodes) {
  const uint64_t worker_count = get_memory_shape(job).worker_count;
  uint64_t writer_count = job.doctor_grid_size_bytes == 0 ? 0 : worker_count;
  bool fits_with_windows = true;
  for (const json& node : nodes) {
    fits_with_windows &= !node.is_null() && node.at("host").value("fits_with_windows", false);
    writer_count = std::min<uint64_t>(
        writer_count, node.is_null() ? 0 : node.at("host").value("max_writers_per_page", 0));
  }
  if (writer_count == 0) return {};
  const std::string tiled_text = fits_with_windows
                                     ? "the grid fits into memory as tiled arrays\n"
                                     : "tiled arrays may need more memory than the limit\n";
  if (writer_count == worker_count) return tiled_text + "the grid fits into memory in any layout\n";
  return tiled_text + fmt::format(
                          "the grid fits into memory if the writers of a page, on average, are at "
                          "most {} of the {} "
                          "ranks;\n  row strips have 1, and tiles or column strips of B bytes per "
                          "row have 1 + {} / "
                          "B\n",
                          writer_count, worker_count, kPageSize);
}

std::string predict_rate(const JobDescription& job, const json& nodes) {
  double bytes_per_second = HUGE_VAL;
  double round_trip_seconds = 0;
  for (const json& node : nodes) {
    if (node.is_null() || node.at("bytes_per_second") == 0) return {};
    bytes_per_second = std::min(bytes_per_second, node["bytes_per_second"].get<double>());
    round_trip_seconds = std::max(round_trip_seconds, node.at("round_trip_seconds").get<double>());
  }
  std::string text = fmt::format("slowest link: {:.1f} MB/s; longest round trip: {:.3f} ms\n",
                                 bytes_per_second / 1e6, round_trip_seconds * 1e3);
  if (job.doctor_grid_size_bytes == 0) return text + "pass --grid-size to predict steps per hour\n";
  const auto grid_bytes = static_cast<double>(job.doctor_grid_size_bytes);
  const double node_bytes =
      grid_bytes * (job.replica_count - 1) / static_cast<double>(count_active_nodes(job));
  text += fmt::format("for a grid of {:.2f} GiB with {} replicas, the network allows at most\n",
                      grid_bytes / kGibibyte, job.replica_count);
  for (const int percentage : {100, 40, 10}) {
    const double step_seconds =
        node_bytes * percentage / 100 / bytes_per_second + kRoundTripsPerStep * round_trip_seconds;
    text += fmt::format("  {:.0f} steps per hour if a step's diffs are {}% of the grid\n",
                        3600 / step_seconds, percentage);
  }
  return text;
}

}  // namespace

json examine_host(const JobDescription& job, uint64_t memory_limit_bytes,
                  const std::filesystem::path& root, NodeId node) {
  const std::string huge_pages = read_setting(root / "sys/kernel/mm/transparent_hugepage/enabled");
  const std::string max_map_count = read_setting(root / "proc/sys/vm/max_map_count");
  const uint64_t open_file_count = get_limit(RLIMIT_NOFILE);
  json warnings = json::array();
  if (huge_pages != "always" && huge_pages != "madvise") {
    warnings.push_back("without transparent huge pages, write tracking of large arrays is slower");
  }
  if (std::strtoull(max_map_count.c_str(), nullptr, 10) < kDefaultMaxMapCount) {
    warnings.push_back(fmt::format("vm.max_map_count is below {}, which slows scattered accesses",
                                   kDefaultMaxMapCount));
  }
  if (open_file_count < kRecommendedOpenFileCount) {
    warnings.push_back(fmt::format("ulimit -Hn is below {}, which is too few for a large job",
                                   kRecommendedOpenFileCount));
  }
  json errors = json::array();
  find_errors(root, errors);
  const MemoryBudget budget(memory_limit_bytes);
  const JobShape shape = get_memory_shape(job, node);
  check_resource_limits(shape, errors, warnings);
  if (std::string shortage = describe_descriptor_shortage(shape); !shortage.empty())
    warnings.push_back(std::move(shortage));
  if (const RecoveryForecast forecast = budget.forecast_recovery(shape);
      !forecast.description.empty()) {
    (forecast.is_exceeded_without_diffs ? errors : warnings).push_back(forecast.description);
  }
  if (std::string forecast = forecast_domain_loss(job, budget, node); !forecast.empty())
    warnings.push_back(std::move(forecast));
  JobShape tiled_shape = shape;
  tiled_shape.has_windows = true;
  return {{"description",
           fmt::format("memory {:.1f} GiB, open files {}, vm.max_map_count {}, huge pages {}",
                       static_cast<double>(memory_limit_bytes) / kGibibyte, open_file_count,
                       max_map_count, huge_pages)},
          {"max_writers_per_page", budget.find_max_writers_per_page(shape)},
          {"fits_with_windows", budget.forecast_recovery(tiled_shape).description.empty()},
          {"warnings", warnings},
          {"errors", errors}};
}

std::string format_findings(const JobDescription& job, const json& nodes) {
  const auto describe_node = [&job](size_t index) {
    const NodeAddress& address = job.addresses.at(index);
    return fmt::format("node {} on {} port {}", index, address.host, address.port);
  };
  std::string text;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const json& node = nodes[index];
    if (node.is_null()) {
      text += describe_node(index) + ": no report\n";
      continue;
    }
    const json& host = node.at("host");
    text +=
        fmt::format("{}: {}\n", describe_node(index), host.at("description").get<std::string>());
    if (const double rate = node.at("bytes_per_second"); rate != 0) {
      text += fmt::format("  {:.1f} MB/s to node {}; round trips of up to {:.3f} ms\n", rate / 1e6,
                          (index + 1) % nodes.size(),
                          node.at("round_trip_seconds").get<double>() * 1e3);
    }
    for (const std::string warning : host.at("warnings")) text += "  warning: " + warning + "\n";
    for (const std::string error : host.at("errors")) text += "  error: " + error + "\n";
    if (has_other_store(node, nodes.front())) {
      text +=
          "  error: --membership-directory or --etcd-endpoints names another store here than on "
          "node 0\n";
    }
    for (const size_t other : node.at("unreachable_nodes")) {
      text += fmt::format(
          "  error: no answer from {} (see --start-timeout, the firewall and the secret)\n",
          describe_node(other));
    }
  }
  return nodes.empty() ? text
                       : text + describe_survival(job) + describe_fitting_layouts(job, nodes) +
                             predict_rate(job, nodes);
}

NodeResult run_doctor_node(const JobDescription& job, const NodeOptions& options,
                           const FileDescriptor& listener) {
  std::signal(SIGPIPE, SIG_IGN);
  json findings = examine_host(job, options.memory_limit_bytes, "/", options.node);
  std::string failure = "doctor found errors that would stop a job";
  PeerCheck check_store_ports;
  try {
    findings["store_id"] = probe_membership_store(job, options.node);
    check_store_ports = open_store_ports(job, options.node);
  } catch (const std::exception& error) {
    findings["errors"].push_back(fmt::format("the membership store fails: {}", error.what()));
    failure += fmt::format("; on node {}: {}", to_index(options.node), error.what());
  }
  const SurveyResult survey =
      survey_links(listener, build_transport_options(options, kSurveyIncarnation),
                   options.start_timeout, std::move(findings), check_store_ports);
  std::string text = format_findings(job, survey.nodes);
  if (job.has_launcher) text = encode_control_message({ControlKind::output, options.node, text});
  write_text(STDOUT_FILENO, text, "writing the findings");
  const json report{{"node", to_index(options.node)}};
  if (survey.is_healthy) return {0, "", report};
  return {1, failure, report};
}

JobDescription describe_trial_job(JobDescription job) {
  job.is_doctor = false;
  // The crash markers and the membership record of a real job must stay as they are.
  job.job_id += "-trial";
  // The real job may resume from its directory.
  job.snapshots.accepts_used_directory = true;
  job.unavailable_timeout_ms = std::min(job.unavailable_timeout_ms, job.start_timeout_ms);
  return job;
}

}  // namespace tidemark
