#include "protocol/types/path_uses.h"

#include <fmt/format.h>

#include <algorithm>

namespace tidemark {
namespace {

// A rank that fails after its arrival at barrier N reports its write at N + 1. The node of another
// rank has then seen at least N - 2 barriers. The rest is slack.
constexpr uint64_t kLockUseBarrierCount = 6;

// Uses with one owner do not conflict.
uint64_t get_owner(const PathUse& use) {
  return use.kind == PathUseKind::access || use.kind == PathUseKind::write ? to_index(use.rank)
                                                                           : use.observer;
}

}  // namespace

bool PathUse::is_old(uint64_t present_barrier_count) const {
  return barrier_count && *barrier_count + kLockUseBarrierCount < present_barrier_count;
}

bool PathConflictFinder::add_use(const PathUse& use) {
  std::vector<PathUse>& uses = uses_[use.key];
  const auto is_as_durable = [&](const PathUse& other) {
    return other.kind == use.kind && other.barrier_count == use.barrier_count;
  };
  const auto is_equivalent = [&](const PathUse& other) {
    return is_as_durable(other) && get_owner(other) == get_owner(use);
  };
  if (std::ranges::count_if(uses, is_as_durable) == 2 || std::ranges::any_of(uses, is_equivalent))
    return false;
  uses.push_back(use);
  for (const PathUse& other : uses) {
    check_pair(use, other);
    check_pair(other, use);
  }
  return true;
}

void PathConflictFinder::remove_expired_uses(uint64_t barrier_count) {
  for (auto& [key, uses] : uses_)
    std::erase_if(uses, [&](const PathUse& use) { return use.is_expired(barrier_count); });
  std::erase_if(uses_, [](const auto& entry) { return entry.second.empty(); });
}

void PathConflictFinder::check_pair(const PathUse& first, const PathUse& second) {
  if (conflict_ || get_owner(first) == get_owner(second)) return;
  const bool is_write_conflict =
      first.kind == PathUseKind::write && second.kind == PathUseKind::access;
  if (first.kind == PathUseKind::dependency && second.kind == PathUseKind::change) {
    conflict_ = {first.rank, fmt::format("on another host, it uses {}, which has changed on one "
                                         "host's disk during the job",
                                         second.path)};
  } else if (first.kind == PathUseKind::dependency && second.kind == PathUseKind::initial_state) {
    conflict_ = {first.rank, fmt::format("it starts again on another host, and uses the "
                                         "--common-directory {}, whose copies differed between "
                                         "the hosts or were not hashed at their start",
                                         second.path)};
  } else if (is_write_conflict && is_output_key(first.key)) {
    conflict_ = {first.rank,
                 fmt::format("it continues on another host, and its copy of {} may lack "
                             "the changes that rank {} has made on the earlier host",
                             first.path, to_index(second.rank))};
  } else if (is_write_conflict) {
    const bool is_subprocess = first.key == kSubprocessLockKey;
    conflict_ = {first.rank,
                 is_lock_key(first.key)
                     ? fmt::format("its restart has interrupted a file lock (flock or fcntl) that "
                                   "{}rank {} {}; use a Tidemark lock instead",
                                   is_subprocess ? "a subprocess of " : "", to_index(second.rank),
                                   is_subprocess ? "may also take" : "also takes")
                     : fmt::format("on another host, it has changed {}, which rank {} uses",
                                   describe_path(first.key), to_index(second.rank))};
  }
}

std::string PathConflictFinder::describe_path(PathKey key) const {
  if (const auto uses = uses_.find(key); uses != uses_.end()) {
    const auto change = std::ranges::find(uses->second, PathUseKind::change, &PathUse::kind);
    if (change != uses->second.end()) return change->path;
  }
  return "a path in a --common-directory";
}

}  // namespace tidemark
