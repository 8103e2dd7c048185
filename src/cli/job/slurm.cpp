#include "cli/job/slurm.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <sstream>

namespace tidemark {
namespace {

constexpr const char* kHostsVariable = "SLURM_STEP_NODELIST";
constexpr const char* kTasksVariable = "SLURM_STEP_TASKS_PER_NODE";
// The range of ports is that of `tidemark run --hosts`.
constexpr uint32_t kFirstPort = 10000;
constexpr uint32_t kPortCount = 6000;
// A node needs its own port and those of its etcd member.
constexpr uint32_t kPortsPerNode = 4;

uint32_t parse_number(std::string_view text, const char* variable) {
  uint32_t value = 0;
  const auto result = std::from_chars(text.begin(), text.end(), value);
  if (result.ec == std::errc() && result.ptr == text.end()) return value;
  throw std::invalid_argument(fmt::format("{}: '{}' is not a number", variable, text));
}

void check_node_count(uint64_t count, const char* variable) {
  if (count <= kMaxNodeCount) return;
  throw std::invalid_argument(
      fmt::format("{} describes more than the limit of {} nodes", variable, kMaxNodeCount));
}

// Ignores commas inside brackets.
std::vector<std::string_view> split_list(std::string_view text) {
  std::vector<std::string_view> items;
  size_t start = 0;
  bool is_in_brackets = false;
  for (size_t index = 0; index <= text.size(); ++index) {
    if (index == text.size() || (text[index] == ',' && !is_in_brackets)) {
      items.push_back(text.substr(start, index - start));
      start = index + 1;
    } else if (text[index] == '[' || text[index] == ']') {
      is_in_brackets = text[index] == '[';
    }
  }
  return items;
}

void expand_pattern(const std::string& prefix, std::string_view pattern,
                    std::vector<std::string>& hosts) {
  const size_t open = pattern.find('[');
  const size_t close = pattern.find(']', open);
  if (close == std::string_view::npos) {
    hosts.push_back(prefix + std::string(pattern));
    return check_node_count(hosts.size(), kHostsVariable);
  }
  for (const std::string_view range : split_list(pattern.substr(open + 1, close - open - 1))) {
    const std::string_view first = range.substr(0, range.find('-'));
    const uint32_t last = parse_number(range.substr(range.find('-') + 1), kHostsVariable);
    uint64_t number = parse_number(first, kHostsVariable);
    if (number > last) {
      throw std::invalid_argument(fmt::format("{}: '{}' is descending", kHostsVariable, range));
    }
    for (; number <= last; ++number) {
      expand_pattern(
          fmt::format("{}{}{:0{}}", prefix, pattern.substr(0, open), number, first.size()),
          pattern.substr(close + 1), hosts);
    }
  }
}

// "2(x3),1" stands for 2, 2, 2, 1.
std::vector<uint32_t> expand_task_counts(const std::string& text) {
  std::vector<uint32_t> counts;
  uint64_t total_count = 0;
  for (const std::string_view item : split_list(text)) {
    const size_t open = item.ends_with(')') ? item.find("(x") : std::string_view::npos;
    const uint32_t count = parse_number(item.substr(0, open), kTasksVariable);
    const uint64_t repeat_count =
        open == std::string_view::npos
            ? 1
            : parse_number(item.substr(open + 2, item.size() - open - 3), kTasksVariable);
    total_count += std::max(count, 1U) * repeat_count;
    check_node_count(total_count, kTasksVariable);
    counts.insert(counts.end(), repeat_count, count);
  }
  return counts;
}

// The address has a component for each one of its pattern, such as "switch.switch.node". The last
// is the machine's name, which may have dots itself.
std::string read_domain_name(const VariableReader& read_variable) {
  const char* address = read_variable("SLURM_TOPOLOGY_ADDR");
  const char* pattern = read_variable("SLURM_TOPOLOGY_ADDR_PATTERN");
  if (address == nullptr || pattern == nullptr) return {};
  const auto switch_count = std::ranges::count(std::string_view(pattern), '.');
  // If the name of a switch has a dot, only the whole path identifies the leaf.
  const char* node_name = read_variable("SLURMD_NODENAME");
  const std::string suffix = fmt::format(".{}", node_name != nullptr ? node_name : "");
  if (std::string_view path = address; switch_count > 0 && path.ends_with(suffix)) {
    path.remove_suffix(suffix.size());
    if (std::ranges::count(path, '.') >= switch_count) return std::string(path);
  }
  std::istringstream components(address);
  std::string name;
  for (auto count = switch_count; count > 0; --count) std::getline(components, name, '.');
  return name;
}

}  // namespace

std::vector<std::string> expand_slurm_hosts(const std::string& text) {
  std::vector<std::string> hosts;
  for (const std::string_view pattern : split_list(text)) expand_pattern("", pattern, hosts);
  return hosts;
}

bool is_slurm_task(const VariableReader& read_variable) {
  return read_variable(kHostsVariable) != nullptr;
}

uint32_t read_slurm_core_count(const VariableReader& read_variable) {
  constexpr const char* kCoresVariable = "SLURM_CPUS_PER_TASK";
  const char* text = is_slurm_task(read_variable) ? read_variable(kCoresVariable) : nullptr;
  return text == nullptr ? 0 : parse_number(text, kCoresVariable);
}

std::optional<SlurmStep> read_slurm_step(const VariableReader& read_variable) {
  if (!is_slurm_task(read_variable)) return std::nullopt;
  const auto read_text = [&](const char* name) -> std::string {
    if (const char* value = read_variable(name)) return value;
    throw std::invalid_argument(fmt::format("{} is set, but {} is not", kHostsVariable, name));
  };
  const auto read_number = [&](const char* name) { return parse_number(read_text(name), name); };
  const std::vector<std::string> hosts = expand_slurm_hosts(read_text(kHostsVariable));
  const std::vector<uint32_t> task_counts = expand_task_counts(read_text(kTasksVariable));
  const uint32_t host_index = read_number("SLURM_NODEID");
  const uint32_t local_index = read_number("SLURM_LOCALID");
  if (task_counts.size() != hosts.size() || host_index >= hosts.size() ||
      local_index >= task_counts[host_index]) {
    throw std::invalid_argument(
        fmt::format("SLURM_NODEID {} and SLURM_LOCALID {} name no task of {} '{}' on {} '{}'",
                    host_index, local_index, kTasksVariable, read_text(kTasksVariable),
                    kHostsVariable, read_text(kHostsVariable)));
  }

  // Unlike SLURM_PROCID, this order does not depend on srun's --distribution.
  SlurmStep step;
  std::vector<std::string> entries;
  for (size_t index = 0; index < hosts.size(); ++index) {
    if (index == host_index) step.node_index = static_cast<uint32_t>(entries.size()) + local_index;
    entries.insert(entries.end(), task_counts[index], hosts[index]);
  }
  step.hosts = parse_host_list(fmt::format("{}", fmt::join(entries, ",")), kHostsVariable);

  step.domain_name = read_domain_name(read_variable);

  const uint64_t job = read_number("SLURM_JOB_ID");
  const uint32_t step_index = read_number("SLURM_STEP_ID");
  constexpr const char* kRestartsVariable = "SLURM_RESTART_COUNT";
  step.job_id = fmt::format("slurm-{}.{}.{}", job, step_index,
                            read_variable(kRestartsVariable) ? read_number(kRestartsVariable) : 0);
  const uint32_t range_size =
      kPortsPerNode * *std::max_element(task_counts.begin(), task_counts.end());
  const uint32_t range_count = std::max(kPortCount / range_size, 1U);
  // A prime multiplier leaves room for concurrent steps of one job.
  step.first_port =
      static_cast<uint16_t>(kFirstPort + (job * 37 + step_index) % range_count * range_size);
  return step;
}

}  // namespace tidemark
