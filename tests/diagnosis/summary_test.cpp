#include "diagnosis/summary.h"

#include <gmock/gmock.h>

#include "diagnosis/profiler.h"
#include "support/job.h"

namespace tidemark::test {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;

constexpr const char* kWorker = DIAGNOSIS_TEST_WORKER;

TEST(Profiler, AssignsEachIntervalToOnePhase) {
  Profiler profiler({.is_profiling = true}, 1);
  const Rank rank{3};
  const Profiler::Clock::time_point start;
  profiler.record_reply(rank, Initialized{}, start);
  profiler.record_request(rank, FetchRequest{}, start + 1s);
  profiler.record_reply(rank, Fetched{}, start + 3s);
  profiler.record_request(rank, AcquireRequest{LockId{9}}, start + 4s);
  EXPECT_EQ(profiler.get_longest_wait(start + 6s), 2s);
  profiler.record_reply(rank, Granted{}, start + 8s);
  EXPECT_EQ(profiler.get_longest_wait(start + 9s), 0s);
  profiler.record_request(
      rank, CommitRequest{.kind = CommitKind::barrier, .tracking_ns = 500'000'000}, start + 9s);
  profiler.record_reply(rank, Committed{}, start + 17s);
  profiler.record_reply(rank, Granted{.barrier_count = 1}, start + 33s);

  json report;
  profiler.extend_report(report, HomeMap());
  const json summary = build_summary({report});
  std::map<std::string, double> seconds;
  for (const char* phase : kPhaseNames) seconds[phase] = summary["phases"][phase]["mean_seconds"];
  EXPECT_EQ(json(seconds), json::parse(R"({"compute": 2.5, "tracking": 0.5, "fetch": 2, "lock": 4,
                                           "replication": 8, "barrier": 16, "condition": 0,
                                           "checkpoint": 0})"));
  EXPECT_EQ(summary["locks"], json::parse(R"([{"lock":9,"acquire_count":1,"wait_seconds":4}])"));
}

TEST(Profiler, SeparatesCheckpointsFromComputationByCause) {
  Profiler profiler({.is_profiling = true}, 1);
  const Rank rank{0};
  const Profiler::Clock::time_point start;
  profiler.record_reply(rank, Initialized{}, start);
  profiler.record_request(rank, CheckpointRequest{.pause_ns = 1'000'000'000, .cause = "start"},
                          start + 1s);
  profiler.record_reply(rank, Acknowledged{}, start + 1s);
  profiler.record_request(
      rank,
      CheckpointRequest{.pause_ns = 4'000'000'000, .is_part_of_commit = true, .cause = "thread"},
      start + 7s);
  profiler.record_reply(rank, Acknowledged{}, start + 7s);
  profiler.record_request(rank, CommitRequest{}, start + 8s);
  profiler.record_reply(rank, Committed{}, start + 15s);
  profiler.record_request(rank, CommitRequest{}, start + 31s);
  profiler.record_reply(rank, Committed{}, start + 63s);

  json report;
  profiler.extend_report(report, HomeMap());
  const json summary = build_summary({report});
  EXPECT_EQ(summary["phases"]["compute"]["mean_seconds"], 2 + 16);
  EXPECT_EQ(summary["phases"]["checkpoint"]["mean_seconds"], 1 + 12);
  EXPECT_EQ(summary["phases"]["replication"]["mean_seconds"], 32);
  EXPECT_THAT(format_summary(summary),
              HasSubstr("  checkpoint cause: thread (1 times, 12.000 s in all)\n"
                        "  checkpoint cause: start (1 times, 1.000 s in all)\n"));
}

TEST(HotSpots, KeepsTheHottestLockAmongManyOthers) {
  HotSpots hot_spots;
  for (uint64_t lock = 1; lock <= 30'000; ++lock) {
    hot_spots.record_acquire(LockId{lock}, 1);
    if (lock % 1000 == 1) hot_spots.record_acquire(LockId{0}, 2);
  }
  EXPECT_EQ(hot_spots.list_locks()[0]["lock"], 0);
  EXPECT_EQ(hot_spots.list_locks()[0]["acquire_count"], 30);
}

// Four ranks on two nodes write 1,000 blocks `step_count` times, each rank all or a quarter of
// them.
std::string summarize_layout(bool shares_pages, int step_count) {
  std::vector<json> reports(2);
  for (uint32_t node = 0; node < reports.size(); ++node) {
    Profiler profiler({.is_profiling = true}, reports.size());
    for (int step = 0; step < step_count; ++step) {
      for (uint32_t block = 0; block < 1000; ++block) {
        for (const uint32_t rank : {2 * node, 2 * node + 1}) {
          if (!shares_pages && block / 250 != rank) continue;
          profiler.record_request(Rank{rank}, StageRequest{kAllPages, {BlockId{block}, kAllPages}},
                                  {});
        }
      }
    }
    profiler.extend_report(reports[node], HomeMap());
  }
  return format_summary(build_summary(reports));
}

TEST(Summary, ReportsALayoutInWhichMostPagesHaveManyWriters) {
  EXPECT_THAT(summarize_layout(true, 2),
              HasSubstr("100% of the written pages have 3 or more writers"));
  EXPECT_THAT(summarize_layout(false, 2), testing::Not(HasSubstr("layout")));
  EXPECT_THAT(summarize_layout(true, 1), testing::Not(HasSubstr("layout")));
}

TEST(Summary, NamesTheHottestPageAndLock) {
  Job job(
      {.options = {"--summary", "--trace=trace.json"}, .command = {kWorker, "write_with_lock"}});
  const ProcessResult result = job.wait_for_exit();
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.error_output, HasSubstr("summary of 3 ranks: 51 barriers"));
  EXPECT_THAT(result.error_output, HasSubstr("hot page: region \"cells\" at offset 4096"));
  EXPECT_THAT(result.error_output, HasSubstr("hot lock: 7, 150 acquires"));
  const json report = job.read_report();
  for (const char* phase : {"compute", "tracking", "replication", "lock", "barrier"}) {
    EXPECT_GT(report.at("summary").at("phases").at(phase).at("mean_seconds"), 0) << phase;
  }
  EXPECT_FALSE(report.at("nodes").at(0).contains("trace"));

  const json trace = json::parse(read_file(job.get_path() / "trace.json"));
  std::map<std::string, size_t> event_counts;
  for (const json& event : trace.at("traceEvents")) ++event_counts[event.at("name")];
  EXPECT_EQ(event_counts["thread_name"], 3);
  EXPECT_EQ(event_counts["lock 7"], 150);
  EXPECT_EQ(event_counts["barrier"], 153);
  EXPECT_NEAR(trace.at("originUnixNs").get<double>() / 1e9, static_cast<double>(std::time(nullptr)),
              3600);
}

#if TIDEMARK_HAS_RESTART
TEST(Summary, NamesTheCauseOfCommitCheckpoints) {
  const ProcessResult result =
      run_job({.options = {"--summary"}, .command = {kWorker, "run_second_thread"}});
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.error_output, HasSubstr("checkpoints, and commits that wait for one"));
  EXPECT_THAT(result.error_output, HasSubstr("checkpoint cause: the rank has started (3 times"));
  EXPECT_THAT(result.error_output, HasSubstr("checkpoint cause: a second thread"));
}
#endif

TEST(Summary, RefusesAnUnwritableTraceBeforeTheJobStarts) {
  const ProcessResult result =
      run_job({.options = {"--trace=missing/trace.json"}, .command = {kWorker, "run_steps"}});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr("--trace missing/trace.json"));
  EXPECT_EQ(result.output, "");
}

TEST(Races, AreReportedWithRegionOffsetAndRanksUpToABound) {
  Job job({.options = {"--check-races"}, .command = {kWorker, "write_without_lock"}});
  const ProcessResult result = job.wait_for_exit();
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.error_output,
              HasSubstr("ranks 0 and 2 both wrote region \"cells\" at offset 8000"));
  EXPECT_THAT(result.error_output, HasSubstr("--check-races found 50 races"));
  EXPECT_LE(std::count(result.error_output.begin(), result.error_output.end(), '\n'), 21);
  EXPECT_EQ(job.read_report().at("summary").at("race_count"), 50);
}

TEST(Races, MissingBarrierBetweenAReadAndAWriteIsReported) {
  const auto run_scenario = [](const char* name) {
    const ProcessResult result =
        run_job({.options = {"--check-races"}, .command = {kWorker, name}});
    EXPECT_EQ(result.exit_status, 0) << result;
    return result.error_output;
  };
  EXPECT_THAT(run_scenario("exchange_without_barrier"),
              testing::ContainsRegex(
                  "rank [012] read and rank [012] wrote region \"cells\" at offset (0|8|16) "));
  EXPECT_EQ(run_scenario("exchange_with_barrier"), "");
}

TEST(Races, AreNotReportedForLockedWritesOrNeighbouringCells) {
  Job job(
      {.worker_count = 6, .options = {"--check-races"}, .command = {kWorker, "write_with_lock"}});
  const ProcessResult result = job.wait_for_exit();
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.error_output, "");
  EXPECT_EQ(job.read_report().at("summary").at("race_count"), 0);
}

}  // namespace
}  // namespace tidemark::test
