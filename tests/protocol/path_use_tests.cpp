#include <gmock/gmock.h>

#include <span>

#include "protocol/types/path_use_summary.h"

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

TEST(PathConflicts, DependencyConflictsWithAnotherInitialState) {
  const PathUse dependency = create_use(PathUseKind::dependency, 5, 1);
  const PathUse equal_state = create_use(PathUseKind::initial_state, 0, 1);
  const PathUse other_state = create_use(PathUseKind::initial_state, 0, 2);
  EXPECT_EQ(find_marked_rank({dependency, equal_state}), std::nullopt);
  EXPECT_EQ(find_marked_rank({equal_state, other_state}), std::nullopt);
  EXPECT_EQ(find_marked_rank({dependency, equal_state, other_state}), Rank{5});
  EXPECT_THAT(summarize_path_uses({equal_state}, 0), testing::IsEmpty());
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

TEST(PathConflicts, CarriedOutputConflictsWithAWriterOnTheSameHost) {
  const PathUse carried{compute_output_key(1, "/data/result"), PathUseKind::write, Rank{2}, 0,
                        "/data/result"};
  PathConflictFinder finder;
  finder.add_use(carried);
  finder.add_use({compute_output_key(2, "/data/result"), PathUseKind::access, Rank{4}});
  EXPECT_FALSE(finder.get_conflict());
  finder.add_use({carried.key, PathUseKind::access, Rank{3}});
  ASSERT_TRUE(finder.get_conflict());
  EXPECT_THAT(finder.get_conflict()->reason, testing::ContainsRegex("/data/result.*rank 3"));
  EXPECT_THAT(summarize_path_uses({carried}, 1), testing::IsEmpty());
}

constexpr uint64_t kSnapshotBarrierCount = 100;

// `earlier_uses` are those of one rank before a snapshot.
std::optional<Rank> find_marked_rank_after_resume(const std::set<PathUse>& earlier_uses,
                                                  std::vector<PathUse> later_uses) {
  std::ranges::copy(summarize_path_uses(earlier_uses, kSnapshotBarrierCount),
                    std::back_inserter(later_uses));
  return find_marked_rank(later_uses);
}

TEST(PathConflicts, WriteAndAccessConflictAcrossASnapshot) {
  const PathUse write = create_use(PathUseKind::write, 5, 1);
  const PathUse access = create_use(PathUseKind::access, 4, 2);
  EXPECT_EQ(find_marked_rank_after_resume({access}, {write}), Rank{5});
  EXPECT_EQ(find_marked_rank_after_resume({write}, {access}), Rank{5});
  EXPECT_EQ(find_marked_rank_after_resume({access}, {{kAnyPathKey, PathUseKind::write, Rank{5}}}),
            std::nullopt);
}

TEST(PathConflicts, ManyAccessesBeforeASnapshotConflictWithEveryWrite) {
  std::set<PathUse> accesses;
  for (uint64_t key = 10; key < 1000; ++key)
    accesses.insert({PathKey{key}, PathUseKind::access, Rank{4}});
  ASSERT_EQ(summarize_path_uses(accesses, kSnapshotBarrierCount).size(), 1);
  EXPECT_EQ(find_marked_rank_after_resume(accesses, {{kAnyPathKey, PathUseKind::write, Rank{5}}}),
            Rank{5});
}

TEST(PathConflicts, RestoredLockConflictsOnlyWithAnotherRanksLockOfThatFile) {
  const PathKey key = compute_lock_key(7, /*is_exclusive=*/false);
  PathConflictFinder finder;
  finder.add_use({key, PathUseKind::access, Rank{1}});
  finder.add_use({key, PathUseKind::write, Rank{1}});
  finder.add_use({compute_lock_key(8, /*is_exclusive=*/false), PathUseKind::access, Rank{2}});
  EXPECT_FALSE(finder.get_conflict());

  finder.add_use({key, PathUseKind::access, Rank{2}});
  const UnverifiedResult conflict = finder.get_conflict().value_or(UnverifiedResult{});
  EXPECT_EQ(conflict.rank, Rank{1});
  EXPECT_THAT(conflict.reason, testing::HasSubstr("file lock (flock or fcntl) that rank 2"));
}

PathUse create_lock_use(uint64_t file_id, PathUseKind kind, uint32_t rank_index,
                        uint64_t barrier_count) {
  return {.key = compute_lock_key(file_id, /*is_exclusive=*/false),
          .kind = kind,
          .rank = Rank{rank_index},
          .barrier_count = barrier_count};
}

TEST(PathConflicts, LockAccessExpiresUnlessItIsRepeated) {
  PathConflictFinder finder;
  for (const uint32_t rank_index : {1, 2, 3}) {
    finder.add_use(create_lock_use(7, PathUseKind::access, rank_index, 10));
    finder.add_use(create_lock_use(8, PathUseKind::access, rank_index, 10));
  }
  EXPECT_TRUE(finder.add_use(create_lock_use(8, PathUseKind::access, 2, 97)));
  finder.remove_expired_uses(100);

  finder.add_use(create_lock_use(7, PathUseKind::write, 1, 100));
  EXPECT_FALSE(finder.get_conflict());
  finder.add_use(create_lock_use(8, PathUseKind::write, 1, 100));
  EXPECT_TRUE(finder.get_conflict());
}

TEST(PathConflicts, RestoredLockNeverExpires) {
  PathConflictFinder finder;
  finder.add_use(create_lock_use(7, PathUseKind::write, 1, 10));
  finder.remove_expired_uses(100);
  finder.add_use(create_lock_use(7, PathUseKind::access, 2, 100));
  EXPECT_TRUE(finder.get_conflict());
}

std::set<PathUse> create_many_lock_accesses(uint64_t barrier_count) {
  std::set<PathUse> accesses{{kSubprocessLockKey, PathUseKind::access, Rank{4}}};
  for (uint64_t file_id = 0; file_id < 1000; ++file_id)
    accesses.insert(create_lock_use(file_id, PathUseKind::access, 4, barrier_count));
  return accesses;
}

TEST(PathConflicts, ManyLocksBeforeASnapshotConflictOnlyWithALockRestoredAtThatTime) {
  const auto find_after_resume = [](uint64_t access_barrier_count, uint64_t write_barrier_count) {
    const std::set<PathUse> writes = summarize_path_uses(
        {create_lock_use(7, PathUseKind::write, 5, write_barrier_count)}, kSnapshotBarrierCount);
    return find_marked_rank_after_resume(create_many_lock_accesses(access_barrier_count),
                                         {writes.begin(), writes.end()});
  };
  EXPECT_EQ(find_after_resume(98, 99), Rank{5});
  EXPECT_EQ(find_after_resume(98, 10), std::nullopt);
  EXPECT_EQ(find_after_resume(10, 99), std::nullopt);
}

TEST(PathConflicts, SummaryOfManyLocksKeepsTheSubprocesses) {
  EXPECT_EQ(find_marked_rank_after_resume(create_many_lock_accesses(99),
                                          {{kSubprocessLockKey, PathUseKind::write, Rank{5}}}),
            Rank{5});
}

}  // namespace
}  // namespace tidemark
