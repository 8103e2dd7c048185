#include "node/runtime/drain_service.h"

#include <spdlog/spdlog.h>
#include <strings.h>

#include "common/signal_watcher.h"
#include "membership/machine/withdrawal.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;
using membership::DrainAssessment;
using membership::DrainState;
using nlohmann::json;

// Every host polls, and the run directory may be on a network file system.
constexpr auto kIdlePollInterval = 500ms;
// A node outside the job or with an outage cannot begin a drain, so members get requests first.
constexpr auto kNonMemberDelay = 600ms;
constexpr auto kCommandTimeout = 4s;

const char* get_state_name(DrainState state) {
  if (state == DrainState::blocked) return "blocked";
  if (state == DrainState::refused) return "refused";
  return state == DrainState::complete ? "complete" : "pending";
}

bool is_on_host(const NodeAddress& address, const std::string& host) {
  return ::strcasecmp(address.host.c_str(), host.c_str()) == 0;
}

bool is_final(DrainState state) {
  return state == DrainState::refused || state == DrainState::complete;
}

}  // namespace

DrainService::DrainService(const NodeOptions& options, MembershipStore& store)
    : options_(options), store_(store), inbox_(options.request_directories, RequestKind::drain) {}

std::optional<std::vector<membership::DrainRequest>> DrainService::handle_tick(NodeState state) {
  state_ = std::move(state);
  const std::shared_ptr<const membership::JobRecord>& record = state_.view.record;
  if (record && record->version > record_version_) {
    record_version_ = record->version;
    store_.set_drained_nodes(record->drained_nodes);
  }
  poll_signal();
  poll_commands();
  std::erase_if(requests_, [&](const auto& entry) {
    return Clock::now() > entry.second + kCommandTimeout ||
           is_final(assess_request(entry.first).state);
  });
  std::vector<membership::DrainRequest> requests;
  requests.reserve(requests_.size() + 1);
  for (const auto& [request, time] : requests_) requests.push_back(request);
  if (signal_request_) requests.push_back(*signal_request_);
  if (!std::exchange(had_requests_, !requests.empty()) && requests.empty()) return std::nullopt;
  return requests;
}

bool DrainService::is_exit_due() {
  return state_.view.is_drained && Clock::now() > command_deadline_ &&
         assess_request({{options_.node}}).state == DrainState::complete;
}

DrainAssessment DrainService::assess_request(const membership::DrainRequest& request) {
  DrainAssessment assessment = membership::assess_drain(options_.layout, state_.view, request);
  if (!state_.view.record) return assessment;
  const Configuration& configuration = state_.view.record->configuration;
  if (assessment.state == DrainState::complete) {
    const bool is_store_ready = !store_.has_replica_on_drained_node() &&
                                !store_.is_restoring_redundancy(configuration.members);
    assessment = assess_snapshot();
    return is_store_ready ? assessment : DrainAssessment{};
  }
  if (assessment.state != DrainState::ready && assessment.state != DrainState::blocked)
    return assessment;
  if (!state_.view.is_member) {
    return {DrainState::blocked,
            fmt::format("the answering node {} is not in the job", to_index(options_.node))};
  }
  if (assessment.state == DrainState::blocked) return assessment;
  const std::vector<NodeId> remaining_nodes =
      membership::list_remaining_nodes(configuration, request.nodes);
  if (std::string reason = store_.find_drain_obstacle(remaining_nodes); !reason.empty())
    return {DrainState::refused, std::move(reason)};
  if (!membership::has_memory_for_withdrawal(options_.layout, configuration, request.nodes,
                                             state_.load_cost)) {
    return {DrainState::refused, "the other nodes lack the memory (--memory-limit)"};
  }
  return assessment;
}

DrainAssessment DrainService::assess_snapshot() {
  const auto& [epoch, error] = state_.snapshot_reply;
  const bool is_current = epoch >= state_.view.record->configuration.epoch;
  if (options_.snapshots.directory.empty() || (is_current && error.empty()))
    return {DrainState::complete};
  is_awaiting_snapshot_ = true;
  if (!is_current) return {};
  return {DrainState::blocked, "a resume still needs the disks of those nodes, because " + error};
}

void DrainService::query_snapshot(DrainSnapshot& snapshot) {
  if (std::exchange(is_awaiting_snapshot_, false) && state_.view.record)
    snapshot.send_query(state_.view.record->configuration);
}

// The signal stays pending until the node has a record. A drain that has begun is continued in the
// same way, because a failure may interrupt it after its command has ended.
void DrainService::poll_signal() {
  if (!state_.view.record) return;
  const std::optional<membership::WithdrawingNodes>& withdrawing = state_.view.record->withdrawing;
  const bool has_begun =
      withdrawing && withdrawing->is_drain() && withdrawing->nodes.contains(options_.node);
  const bool has_signal =
      options_.drain_signal_number != 0 && take_reserved_signal(options_.drain_signal_number);
  if ((has_signal || has_begun) && !signal_request_) {
    signal_request_ = {has_begun ? withdrawing->nodes : std::set{options_.node},
                       state_.view.record->configuration.epoch};
    signal_delay_reason_.clear();
  }
  if (!signal_request_) return;
  const auto [state, reason] = assess_request(*signal_request_);
  if (state == DrainState::refused) {
    spdlog::warn("the drain of node {} is refused: {}", to_index(options_.node), reason);
  } else if (state == DrainState::blocked &&
             std::exchange(signal_delay_reason_, reason) != reason) {
    spdlog::warn("the drain of node {} waits: {}", to_index(options_.node), reason);
  }
  if (is_final(state)) signal_request_.reset();
}

bool DrainService::is_first_member_of_host() const {
  const std::vector<uint32_t>& hosts = options_.layout.host_indices;
  const auto member =
      std::ranges::find(state_.view.record->configuration.members, hosts[to_index(options_.node)],
                        [&](const Member& other) { return hosts[to_index(other.node)]; });
  return member->node == options_.node;
}

void DrainService::poll_commands() {
  const Clock::time_point now = Clock::now();
  if (now < next_poll_time_ && now > command_deadline_) return;
  next_poll_time_ = now + kIdlePollInterval;
  if (state_.view.is_member ? !is_first_member_of_host()
                            : !state_.view.record && !has_been_evicted_)
    return;
  const Clock::duration min_age =
      state_.view.is_member && !state_.has_outage ? 0s : kNonMemberDelay;
  for (const RequestInbox::Message& request : inbox_.poll_requests(min_age)) {
    command_deadline_ = now + kCommandTimeout;
    try {
      inbox_.send_reply({request.path, answer_command(request.contents)});
    } catch (const std::exception& error) {
      inbox_.send_reply({request.path,
                         {{"state", "invalid"},
                          {"reason", error.what()},
                          {"has_named_node", has_named_node(request.contents)}}});
    }
  }
}

json DrainService::answer_command(const json& command) {
  membership::DrainRequest request{resolve_nodes(command)};
  json reply{{"state", "pending"}, {"reason", ""}};
  if (!state_.view.record) return reply;
  reply["epoch"] = to_index(state_.view.record->configuration.epoch);
  reply["nodes"] = membership::describe_nodes({request.nodes.begin(), request.nodes.end()});
  reply["job_id"] = state_.view.record->job_id;
  if (!command.contains("first_epoch")) return reply;
  // The request of an interrupted command outlasts its job.
  if (command.value("job_id", uint64_t{0}) != state_.view.record->job_id)
    throw std::invalid_argument("the job has ended, and another one uses its run directory");
  request.first_epoch = command["first_epoch"];
  DrainAssessment assessment = assess_request(request);
  // A command that has reported a blocked drain as a failure must leave no request behind.
  if (assessment.state == DrainState::ready || assessment.state == DrainState::pending) {
    requests_[request] = Clock::now();
  } else {
    requests_.erase(request);
  }
  // The request stays, because many faults of the store still allow a swap.
  if (assessment.state == DrainState::ready && state_.store_fault)
    assessment = {DrainState::blocked, "the membership store has a fault: " + *state_.store_fault};
  reply.update({{"state", get_state_name(assessment.state)}, {"reason", assessment.reason}});
  return reply;
}

bool DrainService::has_named_node(const json& command) const {
  for (const json& index : command.value("node_indices", json::array())) {
    if (index < options_.addresses.size()) return true;
  }
  for (const json& host : command.value("hosts", json::array())) {
    for (const NodeAddress& address : options_.addresses) {
      if (host.is_string() && is_on_host(address, host)) return true;
    }
  }
  return false;
}

std::set<NodeId> DrainService::resolve_nodes(const json& command) const {
  const std::vector<NodeAddress>& addresses = options_.addresses;
  std::set<NodeId> nodes;
  for (const uint32_t index : command.at("node_indices")) {
    if (index >= addresses.size()) {
      throw std::invalid_argument(
          fmt::format("--node-index {} is not below the node count, {}", index, addresses.size()));
    }
    nodes.insert(NodeId{index});
  }
  for (const std::string host : command.at("hosts")) {
    bool is_listed = false;
    for (uint32_t index = 0; index < addresses.size(); ++index) {
      if (!is_on_host(addresses[index], host)) continue;
      is_listed = true;
      nodes.insert(NodeId{index});
    }
    if (!is_listed) {
      throw std::invalid_argument(
          fmt::format("the job's host list, which begins with '{}', lacks the host '{}'",
                      addresses.front().host, host));
    }
  }
  return nodes;
}

}  // namespace tidemark
