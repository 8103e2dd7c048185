#include "membership/detection/stop_notices.h"

namespace tidemark::membership {
namespace {

// A job with up to this many other members asks all of them.
constexpr size_t kMaxSampleSize = 16;

}  // namespace

void StopNotices::report_stop_signal() {
  is_stopping_ = true;
  if (!view_.is_member) return;
  // A member whose own notice has arrived needs this one too.
  for (const NodeId node : view_.get_sample(kMaxSampleSize))
    view_.send_datagram(node, StopNotice{});
}

void StopNotices::handle_tick() const {
  if (!is_stopping_) return;
  for (const NodeId node : list_running_nodes()) view_.send_datagram(node, StopNotice{});
}

void StopNotices::handle_notice(Member source, const StopNotice& notice) {
  stopping_incarnations_[source.node] = source.incarnation;
  if (is_stopping_ && !notice.is_reply) view_.send_datagram(source.node, StopNotice{true});
}

std::vector<NodeId> StopNotices::list_running_nodes() const {
  if (!view_.is_member) return {};
  std::vector<NodeId> nodes = view_.get_sample(kMaxSampleSize);
  std::erase_if(nodes, [&](NodeId node) {
    const auto entry = stopping_incarnations_.find(node);
    return entry != stopping_incarnations_.end() && entry->second == view_.get_incarnation(node);
  });
  return nodes;
}

}  // namespace tidemark::membership
