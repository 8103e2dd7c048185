#include "protocol/types/path_use_summary.h"

#include <algorithm>

namespace tidemark {
namespace {

// It bounds the size of a snapshot's manifest. A file has two keys.
constexpr ptrdiff_t kMaxSummarizedAccessCount = 256;

}  // namespace

std::set<PathUse> summarize_path_uses(std::set<PathUse> uses, uint64_t barrier_count) {
  // A restored process reports its outputs again.
  std::erase_if(uses, [&](const PathUse& use) {
    return use.is_expired(barrier_count) || is_output_key(use.key);
  });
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
      // A restore enters the dependencies of the open files again, and each job has its own states.
      case PathUseKind::dependency:
      case PathUseKind::initial_state:
        break;
      case PathUseKind::access:
        summary.insert(has_excess_accesses && use.key != kSubprocessLockKey
                           ? PathUse{kAnyPathKey, use.kind, use.rank}
                           : PathUse{.key = use.key,
                                     .kind = use.kind,
                                     .rank = use.rank,
                                     .barrier_count = use.barrier_count});
        break;
      case PathUseKind::write:
        summary.insert({.key = use.key,
                        .kind = use.kind,
                        .rank = use.rank,
                        .barrier_count = use.barrier_count});
        // No barrier may have compared it with the accesses that another rank's summary omits.
        if (use.barrier_count && !use.is_old(barrier_count))
          summary.insert({kAnyPathKey, use.kind, use.rank});
        break;
    }
  }
  return summary;
}

}  // namespace tidemark
