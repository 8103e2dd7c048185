#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>

#include "diagnosis/request_files.h"
#include "support/job.h"

namespace tidemark::test {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using testing::HasSubstr;

constexpr const char* kWorker = DIAGNOSIS_TEST_WORKER;
constexpr const char* kLongTimeout = "--timeout=200";

ProcessResult run_tidemark(const TemporaryDirectory& directory, std::vector<std::string> words) {
  words.insert(words.begin(), get_tidemark_executable());
  return Process(directory, words).wait_for_exit();
}

json wait_for_status(Job& job, const std::function<bool(json&)>& condition) {
  json status;
  job.get_node_process_id(0);
  job.wait_for_condition(
      [&] {
        status = json::parse(
            run_tidemark(job, {"status", "--run-directory=run", "--json", kLongTimeout}).output);
        return condition(status);
      },
      "the expected status");
  return status;
}

void expect_success_after_stop(Job& job) {
  write_file(job.get_path() / "stop", "");
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_TRUE(fs::is_empty(job.get_scratch_path()));
}

TEST(Status, NamesTheLockHolderAndTheRanksThatTheBarrierAwaits) {
  Job job({.command = {kWorker, "hold_lock"}});
  const json status = wait_for_status(job, [](json& current) {
    return current["ranks"][0]["activity"] == "awaiting_barrier" &&
           current["ranks"][1]["activity"] == "computing" &&
           current["ranks"][2]["activity"] == "awaiting_lock" &&
           current["barrier"]["arrived_count"] == 1;
  });
  EXPECT_EQ(status.at("locks"), json::parse(R"([{"lock": 7, "holder": 1, "waiters": [2]}])"));
  EXPECT_EQ(status.at("barrier").at("missing_ranks"), json({1, 2}));
  EXPECT_EQ(status.at("replication").at("state"), "healthy");
  EXPECT_EQ(::getpgid(status["ranks"][1].at("process_id")), job.get_node_process_id(1));

  // Without --run-directory, the job is found through its temporary directory.
  const ProcessResult text = run_tidemark(job, {"status", kLongTimeout});
  EXPECT_THAT(text.output, HasSubstr("members: 3 of 3 nodes"));
  EXPECT_THAT(text.output, HasSubstr("lock 7: held by rank 1 (node 1 on 127.0.0.1, computing"));
  EXPECT_THAT(text.output, HasSubstr("barrier 2: 1 of 3 ranks have arrived"));
  expect_success_after_stop(job);
}

TEST(Status, IsLoggedDuringALongWait) {
  Job job({.options = {"--long-wait=0.2"}, .command = {kWorker, "hold_lock"}});
  job.wait_for_output("lock 7: held by rank 1");
  job.wait_for_output("awaited by rank 2");
  expect_success_after_stop(job);
}

TEST(Status, AnswersWhileTheFirstNodeIsPausedAndAfterItsLoss) {
  Job job({.options = {"--failure-timeout=200"}, .command = {kWorker, "run_steps"}});
  wait_for_status(job, [](json& status) { return status["steps_per_hour"] > 0; });
  job.signal_node(0, SIGSTOP);
  const json paused =
      wait_for_status(job, [](json& status) { return status["nodes"][0]["state"] == "silent"; });
  EXPECT_EQ(paused.at("ranks").at(0).at("activity"), "unknown");
  EXPECT_EQ(paused.at("replication").at("state"), "unreachable");
  EXPECT_EQ(paused.at("replication").at("min_copy_count"), 1);
  job.signal_node(0, SIGKILL);
  wait_for_status(job, [](json& status) {
    return status["nodes"][0]["state"] == "absent" && status["replication"]["state"] == "healthy";
  });
  expect_success_after_stop(job);
}

TEST(Status, CountsNoCopyOnARestartedNode) {
  Job job({.options = {"--membership-directory=store"}, .command = {kWorker, "run_steps"}});
  wait_for_status(job, [](json& status) { return status["steps_per_hour"] > 0; });
  // Without its record in the store, the job cannot evict the node.
  const fs::path register_path =
      fs::directory_iterator(job.get_path() / "store")->path() / "register";
  fs::rename(register_path, job.get_path() / "register");
  job.signal_node(2, SIGKILL);
  ASSERT_TRUE(job.restart_node(2));
  for (int repetition = 0; repetition < 2; ++repetition) {
    const json status = wait_for_status(job, [](json& current) { return current["epoch"] == 1; });
    EXPECT_EQ(status.at("replication").at("state"), "unreachable");
    EXPECT_EQ(status.at("replication").at("min_copy_count"), 1);
  }
  fs::rename(job.get_path() / "register", register_path);
  wait_for_status(job, [](json& status) { return status["replication"]["state"] == "healthy"; });
  expect_success_after_stop(job);
}

TEST(Status, IsHealthyOnlyWithAllReplicas) {
  Job job({.options = {"--replicas=3"}, .command = {kWorker, "run_steps"}});
  const json initial =
      wait_for_status(job, [](json& status) { return status["steps_per_hour"] > 0; });
  EXPECT_EQ(initial.at("replication").at("state"), "healthy");
  job.signal_node(2, SIGKILL);
  const json reduced =
      wait_for_status(job, [](json& status) { return status["nodes"][2]["state"] == "absent"; });
  EXPECT_EQ(reduced.at("replication").at("state"), "reduced");
  EXPECT_THAT(run_tidemark(job, {"status", "--run-directory=run", kLongTimeout}).output,
              HasSubstr("replication: reduced; in-sync copies of each shard: 2 of 3"));
  expect_success_after_stop(job);
}

TEST(Status, WatchEndsWithTheJob) {
  Job job({.command = {kWorker, "run_steps"}});
  job.wait_for_output("starting");
  Process watch(job, {get_tidemark_executable(), "status", "--watch", "--json", kLongTimeout});
  watch.wait_for_output("}\n{");
  write_file(job.get_path() / "stop", "");
  EXPECT_EQ(job.wait_for_exit().exit_status, 0);
  EXPECT_EQ(watch.wait_for_exit().exit_status, 0);
}

TEST(Status, FailsWithoutAJob) {
  const TemporaryDirectory directory;
  EXPECT_THAT(run_tidemark(directory, {"status"}).error_output, HasSubstr("no job of yours"));
  const ProcessResult result =
      run_tidemark(directory, {"status", "--run-directory=.", "--timeout=0.1"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr("within 0.1 s (--timeout)"));
}

TEST(RequestFiles, AreIgnoredInADirectoryThatOtherUsersCanAccess) {
  const TemporaryDirectory open_directory;
  const TemporaryDirectory private_directory;
  const PendingRequest ignored(open_directory.get_path(), json::object());
  const PendingRequest accepted(private_directory.get_path(), json::object());
  fs::permissions(open_directory.get_path() / fmt::format("requests-{}", ::geteuid()),
                  fs::perms::all);
  EXPECT_THROW(PendingRequest(open_directory.get_path(), json::object()), std::runtime_error);

  RequestInbox inbox({open_directory.get_path(), private_directory.get_path()});
  wait_until([&] { return !inbox.poll_requests().empty(); }, "a request");
  EXPECT_TRUE(accepted.is_accepted());
  EXPECT_FALSE(ignored.is_accepted());
}

TEST(SnapshotCommand, ReturnsWhenTheManifestExists) {
  Job job({.options = {"--snapshot-directory=snapshots"}, .command = {kWorker, "run_steps"}});
  job.wait_for_output("starting");
  const ProcessResult result = run_tidemark(job, {"snapshot", "--run-directory=run", kLongTimeout});
  ASSERT_EQ(result.exit_status, 0) << result;
  json status =
      wait_for_status(job, [](json& current) { return !current["last_snapshot"].empty(); });
  const std::string manifest_path = status["last_snapshot"].at("manifest_path");
  EXPECT_THAT(result.output, HasSubstr(manifest_path));
  EXPECT_TRUE(fs::exists(manifest_path));
  expect_success_after_stop(job);
}

TEST(SnapshotCommand, NamesTheMissingOption) {
  Job job({.command = {kWorker, "run_steps"}});
  job.wait_for_output("starting");
  const ProcessResult result = run_tidemark(job, {"snapshot", kLongTimeout});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr("--snapshot-directory"));
  expect_success_after_stop(job);
}

}  // namespace
}  // namespace tidemark::test
