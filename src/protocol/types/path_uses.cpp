#include "protocol/types/path_uses.h"

#include <fmt/format.h>

#include <algorithm>

namespace tidemark {
namespace {

// Uses with one owner do not conflict.
uint64_t get_owner(const PathUse& use) {
  return use.kind == PathUseKind::change || use.kind == PathUseKind::dependency
             ? use.observer
             : to_index(use.rank);
}

}  // namespace

bool PathConflictFinder::add_use(const PathUse& use) {
  std::vector<PathUse>& uses = uses_[use.key];
  const auto is_equivalent = [&](const PathUse& other) {
    return other.kind == use.kind && get_owner(other) == get_owner(use);
  };
  if (std::ranges::count(uses, use.kind, &PathUse::kind) == 2 ||
      std::ranges::any_of(uses, is_equivalent)) {
    return false;
  }
  uses.push_back(use);
  for (const PathUse& other : uses) {
    check_pair(use, other);
    check_pair(other, use);
  }
  return true;
}

void PathConflictFinder::check_pair(const PathUse& first, const PathUse& second) {
  if (conflict_ || get_owner(first) == get_owner(second)) return;
  if (first.kind == PathUseKind::dependency && second.kind == PathUseKind::change) {
    conflict_ = {first.rank, fmt::format("on another host, it uses {}, which has changed on one "
                                         "host's disk during the job",
                                         second.path)};
  } else if (first.kind == PathUseKind::write && second.kind == PathUseKind::access) {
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
  const std::vector<PathUse>& uses = uses_.at(key);
  const auto change = std::ranges::find(uses, PathUseKind::change, &PathUse::kind);
  return change != uses.end() ? change->path : "a path in a --common-directory";
}

}  // namespace tidemark
