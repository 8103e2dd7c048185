#include "membership/store/store_monitor.h"

#include <fmt/format.h>

#include <utility>

namespace tidemark::membership {
namespace {

using namespace std::chrono_literals;

constexpr StoreMonitor::Duration kMinCheckInterval = 2s;
// The nodes of a large job take turns, so that the store's load is independent of their number.
constexpr StoreMonitor::Duration kCheckIntervalPerNode = 250ms;
constexpr StoreMonitor::Duration kConfirmationDelay = 1s;

}  // namespace

std::optional<std::string> find_store_fault(MembershipStore& store, uint64_t version) try {
  const uint64_t stored_version = store.read_value().value_or(StoredValue{}).version;
  if (stored_version < version) {
    return fmt::format(
        "it holds version {} of the job's record instead of {}; its files were deleted, "
        "not all hosts share --membership-directory, or TMPDIR differs between nodes of one host",
        stored_version, version);
  }
  store.verify_storage();
  return std::nullopt;
} catch (const std::exception& error) {
  return error.what();
}

StoreMonitor::StoreMonitor(NodeId node, uint32_t node_count)
    : node_(node),
      interval_(std::max(kMinCheckInterval, node_count * kCheckIntervalPerNode)),
      due_time_((to_index(node) + 1) * kCheckIntervalPerNode) {}

bool StoreMonitor::start_due_check(Duration now) {
  if (now < due_time_) return false;
  due_time_ = Duration::max();
  return true;
}

std::optional<std::string> StoreMonitor::record_check(Duration now,
                                                      std::optional<std::string> fault) {
  // One failed check may be an election, or a stale read.
  const bool is_confirmed = fault && fault_;
  fault_ = std::move(fault);
  due_time_ = now + (fault_ && !is_confirmed ? kConfirmationDelay : interval_);
  if (std::exchange(has_warned_, is_confirmed) == is_confirmed) return std::nullopt;
  if (!is_confirmed) {
    return fmt::format("node {} can use the membership store again", to_index(node_));
  }
  return fmt::format("node {} cannot use the membership store, so a failure may end the job: {}",
                     to_index(node_), *fault_);
}

}  // namespace tidemark::membership
