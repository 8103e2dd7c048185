#include "memory/measured_job.h"
#include "node/memory/memory_controller.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr uint64_t kMebibyte = 1 << 20;

ShardLoad get_highest_load(const Configuration& configuration) {
  std::map<NodeId, ShardLoad> loads;
  ShardLoad highest;
  for (const ShardPlacement& shard :
       std::span(configuration.shards).first(configuration.get_worker_count())) {
    highest.rank_count = std::max(highest.rank_count, ++loads[shard.replicas[0].node].rank_count);
    for (const Replica& replica : shard.replicas) {
      highest.shard_count = std::max(highest.shard_count, ++loads[replica.node].shard_count);
    }
  }
  return highest;
}

TEST(MemoryBudget, LoadAfterAFailureCoversThePlannersPlacements) {
  for (const uint32_t node_count : {3, 4, 8, 16, 64}) {
    for (const uint32_t ranks_per_node : {1, 2, 4, 16}) {
      JobLayout layout{.worker_count = node_count * ranks_per_node};
      std::vector<Member> members;
      for (uint32_t index = 0; index < node_count; ++index) {
        layout.host_indices.push_back(index);
        members.push_back({NodeId{index}, 1});
      }
      const ShardLoad expected = get_initial_shape(layout, false).get_load_after_failure();
      const Configuration initial = plan_initial_configuration(layout, members);
      for (const Member& failed : members) {
        const ShardLoad load =
            get_highest_load(plan_change(layout, initial, {{failed.node}}).value());
        ASSERT_LE(load.rank_count, expected.rank_count) << node_count << " x " << ranks_per_node;
        ASSERT_LE(load.shard_count, expected.shard_count) << node_count << " x " << ranks_per_node;
      }
    }
  }
}

TEST(MemoryBudget, LargeJobKeepsMostOfEachMachineForWorkersAndTheCache) {
  const JobShape job{48'000'000'000, 256, 2, 64};
  const MemoryBudget budget(16'384 * kMebibyte);
  EXPECT_EQ(budget.forecast_recovery(job).description, "");
  const uint64_t pool_bytes = budget.get_pool_bytes(job, 4, 8 * job.get_shard_bytes());
  // Two replicas, and a replay with its own pages and copies of others.
  EXPECT_EQ(budget.get_recovery_bytes(job, pool_bytes),
            3 * job.get_shard_bytes() + 512 * kMebibyte);
  EXPECT_EQ(budget.find_max_writers_per_page(job), 5);
  EXPECT_GT(pool_bytes, 14'500'000'000);
}

TEST(MemoryBudget, WindowsAddOneCopyOfEachRanksPart) {
  JobShape job{384 * kMebibyte, 3, 2, 3};
  const MemoryBudget budget(1818 * kMebibyte);
  EXPECT_EQ(budget.forecast_recovery(job).description, "");
  job.has_windows = true;
  // The 256 MiB of two ranks, and the reserve for them.
  EXPECT_THAT(budget.forecast_recovery(job).description, HasSubstr("up to 2091 MiB"));
}

TEST(MemoryBudget, RegionsStayChargedAfterARecovery) {
  HomeMap map(2);
  map.add_region({"grid", 5 * kPageSize});
  map.add_region({"tidemark.heap", 7 * kPageSize, map.get_end_block()});
  HomeMap recovered_map(2);
  recovered_map.apply_update(map.create_update(recovered_map.get_move_count()));
  EXPECT_EQ(recovered_map.get_charged_page_count(), 5);
  EXPECT_EQ(recovered_map.get_total_page_count(), 12);
}

class Ledger : public testing::Test {
 protected:
  Ledger() {
    ledger_.set_limits({200 * kMebibyte, 160 * kMebibyte});
    for (const Rank rank : {Rank{7}, Rank{3}}) ledger_.open_account(rank);
  }
  void publish_usage(Rank rank, uint64_t used_mib, uint64_t required_mib = 0) {
    ledger_.publish_usage(ledger_.find_account(rank).value(),
                          {used_mib * kMebibyte, required_mib * kMebibyte});
  }
  uint64_t get_allowance_mib(Rank rank) const {
    return (ledger_.get_allowance(ledger_.find_account(rank).value()) + kMebibyte / 2) / kMebibyte;
  }

  MemoryLedger ledger_{create_memory_file("ledger", MemoryLedger::kSize).get()};
};

TEST_F(Ledger, OneAccountMayUseWhatTheOthersLeave) {
  publish_usage(Rank{3}, 10);
  EXPECT_EQ(get_allowance_mib(Rank{7}), 140);
  ledger_.close_account(Rank{3});
  EXPECT_EQ(get_allowance_mib(Rank{7}), 150);
}

TEST_F(Ledger, LargestAccountEvictsAndOthersGrowOnlyIntoFreeMemory) {
  publish_usage(Rank{7}, 140);
  publish_usage(Rank{3}, 15);
  EXPECT_EQ(get_allowance_mib(Rank{7}), 135);
  EXPECT_EQ(get_allowance_mib(Rank{3}), 20);
}

TEST_F(Ledger, UncommittedDataDisplacesTheCleanPagesOfSmallerAccounts) {
  publish_usage(Rank{7}, 140, 140);
  publish_usage(Rank{3}, 15);
  EXPECT_EQ(get_allowance_mib(Rank{3}), 10);
}

// The page cache receives its allowance periodically, and grows in between.
TEST_F(Ledger, AllowanceDoesNotDependOnTheAccountsOwnUsage) {
  publish_usage(Rank{7}, 100);
  for (const uint64_t used_mib : {0, 49, 51, 70}) {
    publish_usage(Rank{3}, used_mib);
    EXPECT_EQ(get_allowance_mib(Rank{3}), 60) << used_mib;
  }
}

// Without eviction, a survivor's workers and cache would hold 400 MiB of pages.
TEST(MemoryLimit, HoldsThroughTheLossOfANode) {
  MeasuredJob job(build_options("steps", 112, 272, 4, 8), /*is_paused=*/true);
  job.wait_for_output("paused");
  EXPECT_EQ(job.read_error_output(), "");
  job.kill_node_at_pause(1);
  expect_passed(job.wait_for_exit());
  EXPECT_THAT(job.finish_measurement_mib(), testing::AllOf(testing::Gt(160), testing::Lt(272)));
}

// Runs `scenario` at the smallest limit that the forecast accepts for `shape`, and kills a node.
void expect_forecast_to_hold(const std::string& scenario, const JobShape& shape) {
  uint64_t limit_mib = 1;
  while (!MemoryBudget(limit_mib * kMebibyte).forecast_recovery(shape).description.empty())
    ++limit_mib;
  JobOptions options = build_options(scenario, shape.mapped_bytes / kMebibyte, limit_mib,
                                     shape.node_count, shape.worker_count);
  if (shape.has_detached_replays) options.options.emplace_back("--replication=replay");
  MeasuredJob job(options, /*is_paused=*/true);
  job.kill_node_at_pause(1);
  expect_passed(job.wait_for_exit());
  EXPECT_LT(job.finish_measurement_mib(), limit_mib);
}

TEST(MemoryLimit, SmallestLimitThatTheForecastAcceptsHoldsRotatingStripsThroughTheLossOfANode) {
  expect_forecast_to_hold("rotating_strips", {96 * kMebibyte, 8, 2, 4});
}

TEST(MemoryLimit, SmallestLimitThatTheForecastAcceptsHoldsColumnsThroughTheLossOfANode) {
  expect_forecast_to_hold("columns", {.mapped_bytes = 24 * kMebibyte,
                                      .worker_count = 4,
                                      .replica_count = 2,
                                      .node_count = 4,
                                      .writers_per_page = 4});
}

TEST(MemoryLimit, SmallestLimitThatTheForecastAcceptsHoldsAuditsAndRebuilds) {
  expect_forecast_to_hold("late_fault", {.mapped_bytes = 48 * kMebibyte,
                                         .worker_count = 4,
                                         .replica_count = 2,
                                         .node_count = 4,
                                         .has_detached_replays = true});
}

// Without eviction, a node would hold 128 MiB of private memory and 384 MiB of pages.
TEST(MemoryLimit, CountsPrivateMemoryUnderAWrapperScript) {
  JobOptions options = build_options("private_array", 192, 400, 4, 4);
  options.options.insert(options.options.end(), {"--replicas", "1"});
  options.command.insert(options.command.begin(), {"sh", "-c", R"("$@"; exit $?)", "sh"});
  MeasuredJob job(options);
  expect_passed(job.wait_for_exit());
  EXPECT_THAT(job.finish_measurement_mib(),
              testing::AllOf(testing::Gt(128 + 48), testing::Lt(400)));
}

TEST(MemoryLimit, JobThatCannotRecoverIsWarnedAtTheStartAndEndsWithinTheLimit) {
  MeasuredJob job(build_options("steps", 176, 384), /*is_paused=*/true);
  job.wait_for_output("paused");
  EXPECT_THAT(job.read_error_output(),
              HasSubstr("on 3 nodes may not fit after the failure of one machine"));
  job.kill_node_at_pause(1);
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.error_output, HasSubstr("raise --memory-limit"));
  EXPECT_LT(job.finish_measurement_mib(), 384);
}

TEST(MemoryLimit, ReplayBesideUncommittedDataEndsTheJobWithinTheLimit) {
  MeasuredJob job(build_options("replay_beside_writers", 176, 384), /*is_paused=*/true);
  for (const char* name : {"staged-0", "staged-2"}) {
    wait_until([&] { return std::filesystem::exists(job.get_path() / name); }, name);
  }
  job.kill_node_at_pause(1);
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.error_output, HasSubstr("raise --memory-limit"));
  EXPECT_LT(job.finish_measurement_mib(), 384);
}

// Strips of this region would fit after a failure.
TEST(MemoryLimit, ForecastFollowsTheMeasuredUseOfRanksThatSharePages) {
  MeasuredJob job(build_options("columns", 36, 192));
  const ProcessResult result = job.wait_for_exit();
  expect_passed(result);
  EXPECT_THAT(result.error_output,
              HasSubstr("twins and diffs, so 36 MiB of shared memory on 3 nodes "
                        "may not fit after the failure of one machine"));
  EXPECT_LT(job.finish_measurement_mib(), 192);
}

// The writer needs 96 MiB for pages and diffs, and is one of 4 workers on its node.
TEST(MemoryLimit, OneWorkerMayUseMostOfThePool) {
  MeasuredJob job(build_options("single_writer", 48, 192, 4, 16));
  expect_passed(job.wait_for_exit());
  EXPECT_LT(job.finish_measurement_mib(), 192);
}

// Node 0 caches 288 MiB.
TEST(MemoryLimit, PageCacheGrowsWithThePool) {
  JobOptions options = build_options("single_reader", 384, 1024, 4, 4);
  options.options.insert(options.options.end(), {"--replicas", "1"});
  Job job(options);
  expect_passed(job.wait_for_exit());
  const nlohmann::json totals = job.read_report()["totals"];
  EXPECT_GE(totals["received_page_count"], 288 * kMebibyte / kPageSize);
  EXPECT_EQ(totals["evicted_page_count"], 0);
}

TEST(MemoryLimit, ReplicasOfAGrowingHeapEndTheJobWithinTheLimit) {
  MeasuredJob job(build_options("full_heap", 256, 128));
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.error_output, testing::AnyOf(HasSubstr("leaves nothing for its workers"),
                                                  HasSubstr("raise --memory-limit")));
  EXPECT_LT(job.finish_measurement_mib(), 128);
}

TEST(MemoryLimit, DoctorReportsWhetherTheJobFitsAfterAFailure) {
  const auto run_doctor = [](const std::string& limit, const std::string& mode = "diffs") {
    const TemporaryDirectory directory;
    return Process(directory,
                   {get_tidemark_executable(), "doctor", "--nodes=3", "--grid-size=384M",
                    "--start-timeout=100", "--memory-limit", limit, "--replication", mode})
        .wait_for_exit();
  };
  const ProcessResult result = run_doctor("512M");
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.output,
              HasSubstr("error: 384 MiB of shared memory on 3 nodes do not fit after "
                        "the failure of one machine: a node needs 734 MiB"));
  EXPECT_THAT(result.output, HasSubstr("up to 1818 MiB with the twins and diffs"));
  EXPECT_THAT(run_doctor("1818M").output,
              testing::AllOf(Not(HasSubstr("not fit")), HasSubstr("at most 1 of the 3 ranks"),
                             HasSubstr("tiled arrays may need more")));
  EXPECT_THAT(run_doctor("1818M", "replay").output, HasSubstr("diffs and the audits"));
  EXPECT_THAT(run_doctor("4G").output,
              testing::AllOf(HasSubstr("fits into memory in any layout"),
                             HasSubstr("fits into memory as tiled arrays")));
}

}  // namespace
}  // namespace tidemark::test
