#include <fmt/format.h>

#include "system/expectations.h"

namespace tidemark::test {
namespace {

struct Layout {
  unsigned node_count = 0;
  unsigned worker_count = 0;
  unsigned replica_count = 0;
};

std::ostream& operator<<(std::ostream& stream, const Layout& layout) {
  return stream << fmt::format("{}Nodes{}Workers{}Replicas", layout.node_count, layout.worker_count,
                               layout.replica_count);
}

class Litmus : public testing::TestWithParam<Layout> {
 protected:
  static void run_scenario(const std::string& scenario) {
    const Layout& layout = GetParam();
    expect_silent_success(run_job({.node_count = layout.node_count,
                                   .worker_count = layout.worker_count,
                                   .options = {"--replicas", std::to_string(layout.replica_count)},
                                   .command = {kWorker, scenario}}));
  }
};

TEST_P(Litmus, P2AcquirerSeesWritesMadeBeforeTheRelease) { run_scenario("pass_messages"); }
TEST_P(Litmus, P2VisibilityIsTransitiveThroughLocks) { run_scenario("chain_locks"); }
TEST_P(Litmus, P2VisibilityIsTransitiveThroughBarriers) { run_scenario("chain_barriers"); }
TEST_P(Litmus, P2NestedLocksAreReleasedInAnyOrder) { run_scenario("nest_locks"); }
TEST_P(Litmus, P2LockIsHeldAcrossBarrier) { run_scenario("hold_lock_across_barrier"); }
TEST_P(Litmus, P2FalseSharingLosesNoWrite) { run_scenario("share_page_falsely"); }
TEST_P(Litmus, P3RacingReadsReturnOnlyWrittenBytes) { run_scenario("race_on_bytes"); }
TEST_P(Litmus, NoWaiterForLockStarves) { run_scenario("contend_for_lock"); }

INSTANTIATE_TEST_SUITE_P(Layouts, Litmus,
                         testing::Values(Layout{1, 3, 1}, Layout{4, 4, 2}, Layout{3, 8, 2},
                                         Layout{5, 3, 3}));

TEST(Consistency, DistinctBytesOfOnePageFrom256WorkersAllArrive) {
  expect_silent_success(run_job(
      {.node_count = 16, .worker_count = 256, .command = {kWorker, "write_distinct_bytes"}}));
}

TEST(Consistency, RanksReadTheStripsThatTheyInitializedWithoutRemoteFetches) {
  constexpr unsigned kNodeCount = 4;
  Job job({.node_count = kNodeCount,
           .worker_count = kNodeCount,
           .command = {kWorker, "initialize_partial_rows", "4096"}});
  expect_silent_success(job.wait_for_exit());
  const nlohmann::json totals = job.read_report().at("totals");
  // Each written page moves once, and the unwritten half of each row follows without a copy.
  EXPECT_EQ(totals.at("migrated_page_count"), kNodeCount * 4096 / 2) << totals;
  EXPECT_LE(totals.at("remote_fetch_count"), 12 * kNodeCount) << totals;
}

TEST(Consistency, HomesFollowWritersAfterRank0Initialized) {
  constexpr unsigned kNodeCount = 4;
  constexpr unsigned kPagesPerRank = 2048;
  Job job(
      {.node_count = kNodeCount,
       .worker_count = kNodeCount,
       .command = {kWorker, "update_strips_after_initialization", std::to_string(kPagesPerRank)}});
  expect_silent_success(job.wait_for_exit());
  const nlohmann::json totals = job.read_report().at("totals");
  // Each page moves to its writer, and none moves back and forth.
  EXPECT_EQ(totals.at("migrated_page_count"), kNodeCount * kPagesPerRank) << totals;
  EXPECT_EQ(totals.at("steady_state").at("received_page_count"), 0) << totals;
}

}  // namespace
}  // namespace tidemark::test
