// Right declarations give the serial result.
#include "tiles/tile_jobs.h"

namespace tidemark::test {
namespace {

TEST(RandomTilings, MatchTheSerialResultThroughARepartitioning) {
  expect_success(run_job(build_options(5, {"seeds", "100", "24", "1"})));
}

TEST(RandomTilings, MatchWithReplicationByReplay) {
  expect_success(
      run_job(build_options(4, {"seeds", "200", "12", "1"}, {"--replication", "replay"})));
}

TEST(RandomTilings, MatchWithThreadsThatSharePages) {
  expect_success(run_job(build_options(3, {"seeds", "300", "8", "3"})));
}

TEST(RandomTilings, MatchWithoutGuardMarkers) {
  expect_success(run_job(use_old_kernel(build_options(4, {"seeds", "400", "12", "1"}))));
}

TEST(RandomTilings, MatchWithOneWorkerAndReportNoRace) {
  expect_success(run_job(build_options(1, {"seeds", "500", "6", "1"}, {"--replicas", "1"})));
  const ProcessResult result =
      run_job(build_options(3, {"seeds", "506", "3", "1"}, {"--check-races"}));
  expect_success(result);
  EXPECT_THAT(result.error_output, testing::Not(testing::HasSubstr("race")));
}

TEST(TiledArrays, HaloIsCurrentAfterUnpackingRacedWithTheNeighboursCommit) {
  expect_success(run_job(build_options(2, {"race"})));
}

TEST(TiledArrays, LocksAndSplitBarriersOrderHalos) {
  expect_success(run_job(build_options(2, {"turns"})));
}

TEST(TiledArrays, SystemCallsAndAlternateStacksWork) {
  expect_success(run_job(build_options(2, {"transfer"})));
}

TEST(TiledArrays, DeclarationKeepsTheBarrierCountAndReductions) {
  expect_success(run_job(build_options(2, {"barrier_results"})));
}

TEST(TiledArrays, UnusedCellsNeedNoMemory) {
  expect_success(run_job(build_options(2, {"dry_land"})));
}

TEST(TiledArrays, PackingAllocatesNoPagesForUnusedCells) {
  expect_success(run_job(build_options(2, {"one_cell"})));
}

TEST(TiledArrays, RarelyUsedChunksAreEvictedAndKeepTheirValues) {
  JobOptions options = build_options(4, {"eviction"}, {"--memory-limit", "192M"});
  options.node_count = 4;
  expect_success(run_job(options));
}

#ifdef __x86_64__
TEST(TiledArrays, RaceCheckFindsAMissingBarrier) {
  const ProcessResult result = run_job(build_options(2, {"missing_barrier"}, {"--check-races"}));
  expect_success(result);
  EXPECT_THAT(result.error_output,
              testing::HasSubstr("race: rank 1 read and rank 0 wrote region \"depth\""));
}
#endif

TEST(TiledArrays, GatherSeesUncommittedWritesOfItsRank) {
  for (const char* storage : {"sparse", "compact"})
    expect_success(run_job(build_options(2, {"own_writes", storage})));
}

TEST(TiledArrays, GatherGivesNanForACellWithoutOwner) {
  expect_success(run_job(build_options(2, {"unowned"})));
}

}  // namespace
}  // namespace tidemark::test
