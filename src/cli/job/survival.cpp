#include "cli/job/survival.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "cli/job/hosts.h"
#include "cli/job/stores.h"
#include "membership/planning/job_record.h"

namespace tidemark {
namespace {

using NodeGroups = std::map<std::string, std::vector<NodeId>>;

std::string explain_lost_shard(const JobDescription& job) {
  if (job.replica_count == 1) return "--replicas 1 keeps no backup";
  return "it has every copy of a shard, because backups leave a domain only if none has over two "
         "thirds of the nodes";
}

// Returns why the job would not continue without `lost_nodes`, or an empty string.
std::string explain_fatal_loss(const JobDescription& job, const Configuration& configuration,
                               const std::vector<NodeId>& voters,
                               const std::set<NodeId>& lost_nodes) {
  if (membership::find_confined_shard(configuration, lost_nodes)) return explain_lost_shard(job);
  std::set<std::string_view> other_hosts;
  for (uint32_t index = 0; index < job.addresses.size() && other_hosts.size() < 2; ++index) {
    if (!lost_nodes.contains(NodeId{index})) other_hosts.insert(job.addresses[index].host);
  }
  if (job.replica_count > 1 && other_hosts.size() < 2)
    return "one host would remain, so the job would wait for a second";
  const size_t lost_voter_count =
      std::ranges::count_if(voters, [&](NodeId node) { return lost_nodes.contains(node); });
  if (voters.empty() || 2 * lost_voter_count < voters.size()) return {};
  return fmt::format(
      "it has {} of the {} etcd members; add hosts in other domains, or pass --etcd-endpoints or "
      "--membership-directory",
      lost_voter_count, voters.size());
}

std::optional<std::string> find_fatal_group(const JobDescription& job, std::string_view kind,
                                            const NodeGroups& groups) {
  JobLayout layout = get_job_layout(job);
  layout.worker_count = std::max(layout.worker_count, 1U);
  const Configuration configuration = plan_full_configuration(layout);
  const std::vector<NodeId> voters = list_store_voters(job);
  std::vector<std::string> fatal_names;
  std::string first_reason;
  for (const auto& [name, nodes] : groups) {
    const std::string reason =
        explain_fatal_loss(job, configuration, voters, {nodes.begin(), nodes.end()});
    if (reason.empty()) continue;
    if (fatal_names.empty()) first_reason = reason;
    fatal_names.push_back(name);
  }
  if (fatal_names.empty()) return std::nullopt;
  return fmt::format(
      "the job does not survive the loss of {} {}{}: {}", kind, fatal_names.front(),
      fatal_names.size() == 1 ? "" : fmt::format(" (or {} more)", fatal_names.size() - 1),
      first_reason);
}

}  // namespace

Configuration plan_full_configuration(const JobLayout& layout) {
  std::vector<Member> members(layout.host_indices.size());
  for (uint32_t index = 0; index < members.size(); ++index) members[index] = {NodeId{index}, 1};
  return plan_initial_configuration(layout, std::move(members));
}

NodeGroups list_domain_nodes(const JobDescription& job) {
  NodeGroups groups;
  for (uint32_t index = 0; index < job.domain_names.size(); ++index)
    groups[job.domain_names[index]].push_back(NodeId{index});
  return groups;
}

std::optional<std::string> find_fatal_domain(const JobDescription& job) {
  if (job.domain_names.empty()) return std::nullopt;
  return find_fatal_group(job, "domain", list_domain_nodes(job));
}

std::string describe_survival(const JobDescription& job) {
  if (!has_several_hosts(job.addresses)) return {};
  NodeGroups hosts;
  for (uint32_t index = 0; index < job.addresses.size(); ++index)
    hosts[job.addresses[index].host].push_back(NodeId{index});
  const std::string text =
      find_fatal_group(job, "host", hosts).value_or("the job survives the loss of any one host");
  if (job.domain_names.empty())
    return text + "\nno failure domains are known; put domain=NAME after each host of a rack\n";
  std::vector<std::string> entries;
  for (const auto& [name, nodes] : list_domain_nodes(job))
    entries.push_back(fmt::format("{} ({})", name, membership::describe_nodes(nodes)));
  return fmt::format(
      "{}\nfailure domains: {}\n{}\n", text, fmt::join(entries, ", "),
      find_fatal_domain(job).value_or("the job survives the loss of any one domain"));
}

}  // namespace tidemark
