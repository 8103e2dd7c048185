#include "membership/machine/formation.h"

#include <fmt/format.h>

#include "membership/planning/topology.h"

namespace tidemark::membership {
namespace {

constexpr Duration kMinAnnouncementInterval = 10ms;
constexpr Duration kMaxAnnouncementInterval = 200ms;
constexpr Duration kUpstreamTimeout = 1s;
// A parent that is only slow to start must not cause connections to other nodes.
constexpr Duration kMaxScanDelay = 2s;
constexpr unsigned kScanBatchSize = 8;
// Lets a coordinator that started late hear from everybody before it decides.
constexpr Duration kMinGatheringTime = 3s;
constexpr Duration kStoreGracePeriod = 5s;
// Spares that were started with the other nodes should not cost another epoch.
constexpr Duration kSpareTimeout = 2s;
constexpr std::string_view kLostJobRemedy =
    ". Run the command again to start from the beginning, or add --resume to continue from a "
    "snapshot";

}  // namespace

bool is_lost_job_reason(const std::string& reason) { return reason.ends_with(kLostJobRemedy); }

Formation::Formation(const NodeView& view, const StoreClient& store)
    : view_(view),
      store_(store),
      present_{{view.get_node(), view.options.self.incarnation}},
      parent_{(std::max(to_index(view.get_node()), 1U) - 1) / kTreeFanOut},
      upstream_(parent_) {
  if (view.options.is_restarted) restarted_nodes_.insert(view.get_node());
  if (view.options.has_finished_job) finished_nodes_.insert(view.get_node());
}

bool Formation::has_upstream() const { return view_.now - reply_time_ < kUpstreamTimeout; }

bool Formation::is_parent_overdue() const {
  const Duration delay = std::min<Duration>(kMaxScanDelay + view_.get_contact_grace(),
                                            view_.options.start_timeout / 4);
  return !has_upstream() && view_.now - std::max(reply_time_, Duration{}) >= delay;
}

bool Formation::needs_store() const {
  return !view_.is_large_job() || to_index(view_.get_node()) <= kTreeFanOut || is_parent_overdue();
}

bool Formation::is_complete() const {
  if (present_.size() == view_.get_node_count()) return true;
  const JobLayout& layout = view_.options.layout;
  const uint32_t active_count = view_.get_node_count() - layout.spare_count;
  return view_.now - arrival_time_ >= kSpareTimeout &&
         std::distance(present_.begin(), present_.lower_bound(NodeId{active_count})) ==
             active_count &&
         !Topology(layout, get_present_members()).is_under_replicated();
}

bool Formation::are_missing_nodes_lost() const {
  const auto& has_launch_failed = view_.options.has_launch_failed;
  if (!has_launch_failed || ended_record_) return false;
  for (uint32_t index = 0; index < view_.get_node_count(); ++index) {
    if (!present_.contains(NodeId{index}) && !has_launch_failed(NodeId{index})) return false;
  }
  return true;
}

std::vector<Member> Formation::get_present_members() const {
  std::vector<Member> members;
  members.reserve(present_.size());
  for (const auto& [node, incarnation] : present_) members.push_back({node, incarnation});
  return members;
}

void Formation::handle_tick() {
  const uint32_t lower_count = to_index(view_.get_node());
  const Duration interval =
      std::clamp(view_.now / 8, kMinAnnouncementInterval, kMaxAnnouncementInterval);
  if (!has_unannounced_nodes_ && view_.now - announcement_time_ < interval) return;
  has_unannounced_nodes_ = false;
  announcement_time_ = view_.now;
  if (lower_count == 0) return delegate_proposal();
  send_announcement(parent_);
  if (has_upstream()) {
    if (upstream_ != parent_) send_announcement(upstream_);
    return;
  }
  if (!is_parent_overdue()) return;
  // Downwards from this node, so that the scans of many nodes do not converge on node 0.
  for (unsigned index = 0; index < std::min(kScanBatchSize, lower_count); ++index) {
    send_announcement(
        NodeId{lower_count - 1 - static_cast<uint32_t>(scanned_count_++ % lower_count)});
    if (scanned_count_ == lower_count) scan_end_time_ = view_.now;
  }
}

// Any node that knows all incarnations proposes epoch 1, in case this one cannot reach the store.
void Formation::delegate_proposal() {
  const uint32_t node_count = view_.get_node_count();
  if (node_count == 1 || store_.is_available() || !is_complete()) return;
  send_announcement(NodeId{1 + delegation_count_++ % std::min(node_count - 1, kTreeFanOut)});
}

void Formation::send_announcement(NodeId destination) const {
  view_.send_datagram(
      destination,
      Announcement{get_present_members(), to_milliseconds(view_.now - first_start_time_),
                   restarted_nodes_, finished_nodes_, view_.options.store_identity});
}

void Formation::handle_announcement(NodeId source, const Announcement& announcement) {
  const uint64_t own_identity = view_.options.store_identity;
  if (own_identity != 0 && announcement.store_identity != 0 &&
      announcement.store_identity != own_identity) {
    node_with_other_store_ = source;
    return;
  }
  for (const Member& member : announcement.members) {
    if (member.node == view_.get_node() || to_index(member.node) >= view_.get_node_count())
      continue;
    if (announcement.restarted_nodes.contains(member.node)) restarted_nodes_.insert(member.node);
    if (announcement.finished_nodes.contains(member.node)) finished_nodes_.insert(member.node);
    if (!present_.insert_or_assign(member.node, member.incarnation).second) continue;
    has_unannounced_nodes_ = true;
    arrival_time_ = view_.now;
  }
  // The view's time lags by up to a tick, an error that must not accumulate from node to node.
  first_start_time_ =
      std::min<Duration>(first_start_time_, view_.now + kTickInterval -
                                                std::chrono::milliseconds(announcement.waited_ms));
  view_.send_datagram(source, AnnouncementReply{});
}

void Formation::handle_reply(NodeId source) {
  if (source > view_.get_node() || (has_upstream() && source > upstream_)) return;
  upstream_ = source;
  reply_time_ = view_.now;
  scanned_count_ = 0;
}

void Formation::handle_ended_record(std::shared_ptr<const JobRecord> record) {
  if (!ended_record_ || record->version > ended_record_->version) ended_record_ = std::move(record);
}

void Formation::handle_lost_record(const JobRecord& record) {
  lost_version_ = record.version;
  const auto shard = find_confined_shard(record.configuration, view_.get_exit_suspects());
  loss_description_ = fmt::format("every copy of {} was lost when its nodes were restarted",
                                  shard ? describe_shard(record.configuration, *shard) : "a shard");
  // An ended record that preceded the lost job says nothing about the next one.
  ended_record_.reset();
  if (!view_.options.is_resuming) restarted_nodes_.insert(view_.get_node());
}

bool Formation::has_timed_out(Duration grace_period) const {
  const Duration timeout = view_.options.start_timeout;
  const bool is_coordinator = scanned_count_ >= to_index(view_.get_node()) &&
                              view_.now - scan_end_time_ >= std::min(kUpstreamTimeout, timeout / 2);
  return is_coordinator && view_.now >= std::min(kMinGatheringTime, timeout) &&
         view_.now - first_start_time_ >= timeout + grace_period;
}

std::optional<JobRecord> Formation::plan_record() const {
  const bool is_due =
      is_complete() || (has_majority() && (has_timed_out(0s) || are_missing_nodes_lost()));
  if (!store_.has_read() || !is_due) return std::nullopt;
  JobRecord record{
      .version = (ended_record_ ? ended_record_->version : lost_version_) + 1,
      .job_id = view_.options.self.incarnation,
      .proposer_incarnation = view_.options.self.incarnation,
      .shape = get_job_shape(view_.options.layout),
      .configuration = plan_initial_configuration(view_.options.layout, get_present_members())};
  record.configuration.job_id = record.job_id;
  record.memory_limit_bytes = view_.options.memory_limit_bytes;
  if ((!ended_record_ || lost_version_ != 0) && has_restarted()) {
    // The read may have been stale, but this swap fails if the store holds the job.
    record.configuration.members.clear();
    record.configuration.state = JobState::ended;
    record.configuration.exit_status = 1;
    record.configuration.reason = fmt::format("{}{}", loss_description_, kLostJobRemedy);
  } else if (present_.size() < view_.get_node_count()) {
    record.configuration.reason =
        fmt::format("starting without {}, absent after {:.1f} s",
                    describe_nodes(get_missing_nodes()), to_seconds(view_.now - first_start_time_));
  }
  return record;
}

std::vector<NodeId> Formation::get_missing_nodes() const {
  std::vector<NodeId> nodes;
  for (uint32_t index = 0; index < view_.get_node_count(); ++index) {
    if (!present_.contains(NodeId{index})) nodes.push_back(NodeId{index});
  }
  return nodes;
}

bool Formation::is_late() const {
  if (!ended_record_ || has_majority() ||
      ended_record_->shape != get_job_shape(view_.options.layout)) {
    return false;
  }
  // A node that served the job to its end and has started again belongs to a new job.
  const std::vector<Member>& members = ended_record_->configuration.members;
  return std::none_of(members.begin(), members.end(),
                      [&](const Member& member) { return present_.contains(member.node); });
}

std::optional<JobResult> Formation::get_start_result() const {
  if (node_with_other_store_) {
    return JobResult{1,
                     fmt::format("the job could not start: --membership-directory is not the same "
                                 "directory for nodes {} and {}; all hosts must share it",
                                 to_index(view_.get_node()), to_index(*node_with_other_store_))};
  }
  if (has_restarted() && ended_record_ && is_lost_job_reason(ended_record_->configuration.reason)) {
    return JobResult{1, ended_record_->configuration.reason};
  }
  const bool can_start = has_majority() || is_complete();
  if (!can_start && are_missing_nodes_lost()) {
    return JobResult{1, fmt::format("the job could not start: the launch of {} failed, and more "
                                    "than half of the {} nodes are required",
                                    describe_nodes(get_missing_nodes()), view_.get_node_count())};
  }
  if (!has_timed_out(can_start ? kStoreGracePeriod : 0s)) return std::nullopt;
  if (can_start) return JobResult{1, "the job could not start: " + store_.describe_state()};
  if (is_late()) {
    return JobResult{ended_record_->configuration.exit_status, ended_record_->configuration.reason};
  }
  return JobResult{
      1, fmt::format("the job could not start: no contact with {} within {:.1f} s, and more than "
                     "half of the {} nodes are required",
                     describe_nodes(get_missing_nodes()), to_seconds(view_.options.start_timeout),
                     view_.get_node_count())};
}

}  // namespace tidemark::membership
