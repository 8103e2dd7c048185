#include "etcd/managed/log_handover.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace tidemark::etcd {
namespace {

constexpr const char* kOfferPrefix = "handover-";
// With --unsafe-no-fsync, releases before March 2021 keep acknowledged entries in a buffer. This is
// the oldest one with which a restart has been tested.
constexpr Version kMinVersion{3, 4, 23};

}  // namespace

LogHandover::LogHandover(const ClusterLayout& member_layout, const EtcdCredentials& credentials,
                         ClusterState& state, Discovery& discovery)
    : layout_(member_layout),
      state_(state),
      discovery_(discovery),
      pool_(credentials, HttpProtocol::http1),
      host_nodes_(member_layout.get_nodes()) {
  std::erase_if(host_nodes_, [&](NodeId node) {
    return layout_.get_host(node) != layout_.get_host(layout_.get_self());
  });
}

std::optional<std::string> LogHandover::find_offer_name(bool requires_vacancy) {
  const StatusMap statuses = discovery_.exchange_statuses(host_nodes_);
  if (statuses.size() != host_nodes_.size()) return std::nullopt;
  const NodeId self = state_.get_status().identity.node;
  std::string nonces;
  for (const auto& [node, status] : statuses) {
    if (requires_vacancy && node != self && status.has_member) return std::nullopt;
    nonces += status.identity.nonce;
  }
  return fmt::format("{}{:016x}", kOfferPrefix, std::hash<std::string>()(nonces));
}

void LogHandover::offer_files(const MemberProcess& member, const MemberOptions& options,
                              std::optional<DataDirectory>& offer) try {
  if (options.release.version < kMinVersion) return;
  const std::optional<std::string> name = find_offer_name(/*requires_vacancy=*/true);
  if (!name) return;
  offer.emplace(options.state_directory, *name);
  std::filesystem::rename(member.get_data_path(), offer->get_path() / kDataDirectoryName);
} catch (const std::exception& error) {
  spdlog::debug("{}", error.what());
  offer.reset();
}

LogHandover::Action LogHandover::plan_start(MemberOptions& options, bool is_overdue) try {
  taken_name_.reset();
  const std::string prefix = get_data_directory_prefix(options.state_directory);
  const NodeStatus status = state_.get_status();
  // A restart after a crash must not wait for the answer of a silent node.
  if (!status.view.is_known() || find_own_directories(prefix + kOfferPrefix).empty())
    return Action::start_empty;
  const std::optional<std::string> name = find_offer_name(/*requires_vacancy=*/false);
  if (!name || !contains_element(find_own_directories(prefix), {prefix + *name}))
    return Action::start_empty;
  const auto successor =
      std::ranges::find_if_not(host_nodes_, std::bind_front(&ClusterState::is_drained, &state_));
  if (!is_overdue && (successor == host_nodes_.end() || *successor != status.identity.node))
    return Action::wait_for_sibling;
  for (const MemberIdentity& identity : status.view.get_identities()) {
    if (identity.node == layout_.get_self()) options.identity = identity;
  }
  // If the log is missing, this list makes etcd fail instead of joining the cluster without one.
  options.members = {options.identity};
  options.is_initial_member = false;
  options.inherited_data_path = std::filesystem::path(prefix + *name) / kDataDirectoryName;
  taken_name_ = name;
  peer_url_ = layout_.get_peer_url(options.identity);
  return Action::take_files;
} catch (const std::filesystem::filesystem_error&) {
  return Action::start_empty;
}

void LogHandover::verify_files() {
  if (!taken_name_) return;
  const NodeStatus status = state_.get_status();
  // The peer port answers without a quorum, once etcd has read its files.
  pool_.start_request(peer_url_, "/version", "", "");
  const auto result = pool_.wait_for_result(std::chrono::steady_clock::now() + kExchangeTimeout);
  pool_.cancel_requests();
  if (!result || result->status == 0) return;
  // If no other node has run a member until now, the answer was that of this node's, which has
  // held the ports since.
  if (find_offer_name(/*requires_vacancy=*/true) != taken_name_) return;
  taken_name_.reset();
  state_.mark_log_complete(status);
  discovery_.accelerate_gossip();
}

}  // namespace tidemark::etcd
