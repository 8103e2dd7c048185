#include "etcd/managed/member_watchdog.h"

#include "etcd/client/etcd_api.h"

namespace tidemark::etcd {
namespace {

constexpr std::chrono::seconds kCheckInterval{1};
// A count, because a pause of this node fails one request however long it lasts.
constexpr unsigned kHungFailureCount = 5;
// A slow start must not be aborted again and again.
constexpr unsigned kHungStartFailureCount = 60;

}  // namespace

MemberWatchdog::MemberWatchdog(const ClusterLayout& member_layout,
                               const EtcdCredentials& credentials, ClusterState& state)
    : state_(state),
      client_(get_member_client_options(member_layout, member_layout.get_self(), credentials)) {}

void MemberWatchdog::check_member(MemberProcess& member, const MemberIdentity& identity) {
  const auto now = std::chrono::steady_clock::now();
  // A member serves no client before it has joined a cluster with a leader.
  if (now < next_check_time_ ||
      !contains_element(state_.get_status().view.get_voters(), identity)) {
    return;
  }
  next_check_time_ = now + kCheckInterval;
  try {
    // This request needs no quorum.
    read_member_status(client_);
    has_answered_ = true;
    if (!member.check_disk()) throw StoreUnavailable("the disk of the etcd member has failed");
    failure_count_ = 0;
    state_.set_member_hung(false);
  } catch (const std::runtime_error&) {
    if (++failure_count_ >= (has_answered_ ? kHungFailureCount : kHungStartFailureCount))
      state_.set_member_hung(true);
  }
}

void MemberWatchdog::reset_checks() {
  failure_count_ = 0;
  has_answered_ = false;
  state_.set_member_hung(false);
}

}  // namespace tidemark::etcd
