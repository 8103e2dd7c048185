// The uses of file locks, and of paths in the common directories, that make a job's result
// unverified. Two uses with one key conflict, in either order, if they are
// - a dependency, and a change that another node has seen, or
// - a write, and another rank's access.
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
  // The incarnation of the node that has seen the use.
  uint64_t observer = 0;
  // Only a change has it.
  std::string path;
  auto operator<=>(const PathUse&) const = default;
  TIDEMARK_FIELDS(key, kind, rank, observer, path)
};

// Finds the first conflict among the uses that it is given.
class PathConflictFinder {
 public:
  // Returns false if `use` can cause no conflict that the earlier ones would not.
  bool add_use(const PathUse& use);
  const std::optional<UnverifiedResult>& get_conflict() const { return conflict_; }

 private:
  void check_pair(const PathUse& first, const PathUse& second);
  // Returns the name of `key`, if some change has had it.
  std::string describe_path(PathKey key) const;

  // At most two of each kind, with different owners.
  std::map<PathKey, std::vector<PathUse>> uses_;
  std::optional<UnverifiedResult> conflict_;
};

}  // namespace tidemark
