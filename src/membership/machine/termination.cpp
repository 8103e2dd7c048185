#include "membership/machine/termination.h"

#include <tuple>

namespace tidemark::membership {
namespace {

constexpr Duration kConfirmationTimeout = 1s;
constexpr Duration kCompetingResultTimeout = 200ms;
constexpr Duration kRepeatInterval = 100ms;
// Lets the last replies leave before the process exits.
constexpr Duration kFlushDelay = 10ms;

}  // namespace

Termination::Termination(const NodeView& view, MessageBody message)
    : view_(view), message_(std::move(message)), deadline_(view.now + kConfirmationTimeout) {
  if (std::holds_alternative<JobEnd>(message_)) send_result();
}

void Termination::send_result() {
  send_time_ = view_.now;
  min_deadline_ = view_.now + (get_record_version() == 0 ? kCompetingResultTimeout : 0s);
  deadline_ = view_.now + kConfirmationTimeout;
  if (!view_.is_member) return;
  for (const NodeId node : view_.get_tree_neighbours()) unconfirmed_nodes_.insert(node);
  for (const NodeId node : view_.get_ring_neighbours()) unconfirmed_nodes_.insert(node);
  for (const NodeId node : unconfirmed_nodes_) view_.send_message(node, message_);
  notify_non_members();
}

void Termination::merge_result(const JobEnd& end) {
  const auto get_precedence = [](const JobEnd& candidate) {
    return std::tie(candidate.record_version, candidate.result.exit_status,
                    candidate.result.reason);
  };
  auto* own_end = std::get_if<JobEnd>(&message_);
  if (own_end == nullptr || get_precedence(end) <= get_precedence(*own_end)) return;
  *own_end = {end.result, end.record_version};
  send_result();
}

void Termination::notify_non_members() {
  const uint32_t node_count = view_.get_node_count();
  for (const uint32_t step : {1U, node_count - 1}) {
    uint32_t index = (to_index(view_.get_node()) + step) % node_count;
    for (; view_.get_incarnation(NodeId{index}) == 0; index = (index + step) % node_count) {
      view_.send_datagram(NodeId{index}, message_);
      // Its successor may have started without listening yet, and the store may end with the job.
      const auto history = view_.record->evictions.find(NodeId{index});
      if (history != view_.record->evictions.end() && history->second.has_exited)
        unconfirmed_nodes_.insert(NodeId{index});
    }
  }
}

void Termination::handle_message(Member source, const MessageBody& body) {
  if (std::holds_alternative<StartResult>(body)) return;
  if (const auto* end = std::get_if<JobEnd>(&body)) {
    if (view_.has_member(source)) merge_result(*end);
    if (unconfirmed_nodes_.erase(source.node) != 0) update_deadline();
    if (end->is_reply) return;
  }
  MessageBody reply = message_;
  if (auto* end = std::get_if<JobEnd>(&reply)) end->is_reply = true;
  view_.send_datagram(source.node, std::move(reply));
}

void Termination::handle_tick() {
  if (!std::holds_alternative<JobEnd>(message_)) return;
  std::erase_if(unconfirmed_nodes_,
                [&](NodeId node) { return view_.exit_suspects.contains(node); });
  update_deadline();
  if (view_.now - send_time_ < kRepeatInterval) return;
  send_time_ = view_.now;
  for (const NodeId node : unconfirmed_nodes_) view_.send_datagram(node, message_);
}

void Termination::update_deadline() {
  if (unconfirmed_nodes_.empty())
    deadline_ = std::clamp(view_.now + kFlushDelay, min_deadline_, deadline_);
}

bool Termination::is_member_until_end() const {
  return view_.is_member && get_record_version() == view_.get_version() + 1;
}

uint64_t Termination::get_record_version() const {
  const auto* end = std::get_if<JobEnd>(&message_);
  return end != nullptr ? end->record_version : 0;
}

std::optional<RecordedEnd> Termination::get_recorded_end() const {
  if (get_record_version() == 0) return std::nullopt;
  const int exit_status = get_result().exit_status;
  // Only neighbours confirm the result, but a success shows that all ranks have just run.
  return RecordedEnd{get_record_version(), exit_status,
                     exit_status != 0 || !unconfirmed_nodes_.empty() || !view_.is_member ||
                         view_.record->configuration.members.size() < view_.get_node_count()};
}

const JobResult& Termination::get_result() const {
  const auto* end = std::get_if<JobEnd>(&message_);
  return end != nullptr ? end->result : std::get<StartResult>(message_).result;
}

}  // namespace tidemark::membership
