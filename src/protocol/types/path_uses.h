// The uses of file locks, and of paths in the common directories, that make a job's result
// unverified. Two uses with one key conflict, in either order, if they are
// - a dependency, and a change that another node has seen,
// - a dependency, and an initial state with another hash, or
// - a write, and another rank's access.
// A lock is free only between its holder's failure and the restore, and the holder reports that
// write with its next arrival at a barrier. So the accesses of locked files expire.
#pragma once

#include <map>
#include <vector>

#include "common/path_use_table.h"
#include "protocol/types/unverified_result.h"

namespace tidemark {

struct PathUse {
  PathKey key{};
  PathUseKind kind = PathUseKind::change;
  Rank rank{};
  // The incarnation of the node that has seen the use. With a key of compute_initial_state_key(),
  // it is that node's hash of the directory.
  uint64_t observer = 0;
  // Only a change, an initial state and the write of an output key have it.
  std::string path;
  // Only the use of a locked file has it: the barriers that its node had seen when it stored it.
  std::optional<uint64_t> barrier_count;
  auto operator<=>(const PathUse&) const = default;
  TIDEMARK_FIELDS(key, kind, rank, observer, path, barrier_count)

  // Whether the use of a locked file is too old to belong to a failure that the barrier
  // `present_barrier_count` has not covered.
  bool is_old(uint64_t present_barrier_count) const;
  // An old access can no longer conflict, so it may be forgotten.
  bool is_expired(uint64_t present_barrier_count) const {
    return kind == PathUseKind::access && is_old(present_barrier_count);
  }
};

// Finds the first conflict among the uses that it is given.
class PathConflictFinder {
 public:
  // Returns false if `use` can cause no conflict that the earlier ones would not.
  bool add_use(const PathUse& use);
  void remove_expired_uses(uint64_t barrier_count);
  const std::optional<UnverifiedResult>& get_conflict() const { return conflict_; }

 private:
  void check_pair(const PathUse& first, const PathUse& second);
  // Returns the name of `key`, if some change has had it.
  std::string describe_path(PathKey key) const;

  // At most two of each kind and barrier, with different owners.
  std::map<PathKey, std::vector<PathUse>> uses_;
  std::optional<UnverifiedResult> conflict_;
};

}  // namespace tidemark
