#include <gmock/gmock.h>

#include <span>

#include "protocol/types/path_uses.h"

namespace tidemark {
namespace {

PathUse create_use(PathUseKind kind, uint32_t rank_index, uint64_t observer) {
  return {compute_path_key("/data/input", PathAspect::contents), kind, Rank{rank_index}, observer,
          kind == PathUseKind::change ? "/data/input" : ""};
}

// Expects one result for every order of `uses`, and for those that a first finder forwards.
std::optional<Rank> find_marked_rank(std::vector<PathUse> uses) {
  std::set<std::optional<Rank>> ranks;
  std::ranges::sort(uses);
  do {
    PathConflictFinder child;
    PathConflictFinder parent;
    parent.add_use(uses.front());
    for (const PathUse& use : std::span(uses).subspan(1)) {
      if (child.add_use(use)) parent.add_use(use);
    }
    const auto& conflict = parent.get_conflict();
    ranks.insert(conflict ? std::optional(conflict->rank) : std::nullopt);
  } while (std::ranges::next_permutation(uses).found);
  EXPECT_EQ(ranks.size(), 1);
  return *ranks.begin();
}

TEST(PathConflicts, DependencyConflictsWithAChangeOnAnotherNode) {
  EXPECT_EQ(find_marked_rank(
                {create_use(PathUseKind::dependency, 5, 1), create_use(PathUseKind::change, 0, 1)}),
            std::nullopt);
  EXPECT_EQ(find_marked_rank(
                {create_use(PathUseKind::dependency, 5, 1), create_use(PathUseKind::change, 0, 1),
                 create_use(PathUseKind::change, 0, 2), create_use(PathUseKind::change, 0, 3)}),
            Rank{5});
}

TEST(PathConflicts, WriteConflictsWithAnAccessOfAnotherRank) {
  EXPECT_EQ(find_marked_rank(
                {create_use(PathUseKind::write, 5, 1), create_use(PathUseKind::access, 5, 2)}),
            std::nullopt);
  EXPECT_EQ(find_marked_rank(
                {create_use(PathUseKind::write, 5, 1), create_use(PathUseKind::access, 5, 1),
                 create_use(PathUseKind::access, 5, 2), create_use(PathUseKind::access, 4, 1)}),
            Rank{5});
}

TEST(PathConflicts, RanksOnTheirFirstHostsHaveNone) {
  EXPECT_EQ(find_marked_rank(
                {create_use(PathUseKind::change, 0, 1), create_use(PathUseKind::change, 0, 2),
                 create_use(PathUseKind::access, 1, 1), create_use(PathUseKind::access, 2, 2)}),
            std::nullopt);
}

}  // namespace
}  // namespace tidemark
