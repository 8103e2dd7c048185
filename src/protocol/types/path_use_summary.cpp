#include "protocol/types/path_use_summary.h"

#include <algorithm>

namespace tidemark {
namespace {

// It bounds the size of a snapshot's manifest. A file has two keys.
constexpr ptrdiff_t kMaxSummarizedAccessCount = 256;

}  // namespace

std::set<PathUse> summarize_path_uses(const std::set<PathUse>& uses) {
  const bool has_excess_accesses =
      std::ranges::count(uses, PathUseKind::access, &PathUse::kind) > kMaxSummarizedAccessCount;
  std::set<PathUse> summary;
  for (const PathUse& use : uses) {
    switch (use.kind) {
      case PathUseKind::change:
        summary.insert(
            {.key = kAnyPathKey,
             .path = "a --common-directory (in which a path has changed before the snapshot)"});
        break;
      // A restore enters those of the open files again.
      case PathUseKind::dependency:
        break;
      case PathUseKind::access:
        summary.insert({has_excess_accesses ? kAnyPathKey : use.key, use.kind, use.rank});
        break;
      case PathUseKind::write:
        summary.insert({use.key, use.kind, use.rank});
        break;
    }
  }
  return summary;
}

}  // namespace tidemark
