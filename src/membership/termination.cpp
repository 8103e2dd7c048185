#include "membership/termination.h"

namespace tidemark::membership {
namespace {

constexpr Duration kConfirmationTimeout = 1s;
constexpr Duration kRepeatInterval = 100ms;
// Lets the last replies leave before the process exits.
constexpr Duration kFlushDelay = 10ms;

}  // namespace

Termination::Termination(const NodeView& view, MessageBody message)
    : view_(view),
      message_(std::move(message)),
      send_time_(view.now),
      deadline_(view.now + kConfirmationTimeout) {
  if (!std::holds_alternative<JobEnd>(message_) || !view.is_member) return;
  for (const NodeId node : view.get_tree_neighbours()) unconfirmed_nodes_.insert(node);
  for (const NodeId node : view.get_ring_neighbours()) unconfirmed_nodes_.insert(node);
  for (const NodeId node : unconfirmed_nodes_) view.send_message(node, message_);
  notify_non_members();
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

void Termination::handle_message(NodeId source, const MessageBody& body) {
  if (std::holds_alternative<StartResult>(body)) return;
  if (const auto* end = std::get_if<JobEnd>(&body)) {
    if (unconfirmed_nodes_.erase(source) != 0) update_deadline();
    if (end->is_reply) return;
  }
  MessageBody reply = message_;
  if (auto* end = std::get_if<JobEnd>(&reply)) end->is_reply = true;
  view_.send_datagram(source, std::move(reply));
}

void Termination::handle_tick() {
  if (!std::holds_alternative<JobEnd>(message_)) return;
  std::erase_if(unconfirmed_nodes_, [&](NodeId node) { return view_.gone_nodes.contains(node); });
  update_deadline();
  if (view_.now - send_time_ < kRepeatInterval) return;
  send_time_ = view_.now;
  for (const NodeId node : unconfirmed_nodes_) view_.send_datagram(node, message_);
}

void Termination::update_deadline() {
  if (unconfirmed_nodes_.empty()) deadline_ = std::min(deadline_, view_.now + kFlushDelay);
}

bool Termination::is_member_until_end() const {
  const auto* end = std::get_if<JobEnd>(&message_);
  return end != nullptr && view_.is_member && end->record_version == view_.get_version() + 1;
}

const JobResult& Termination::get_result() const {
  const auto* end = std::get_if<JobEnd>(&message_);
  return end != nullptr ? end->result : std::get<StartResult>(message_).result;
}

}  // namespace tidemark::membership
