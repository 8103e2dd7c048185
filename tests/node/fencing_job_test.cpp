// Real jobs in which the rank that writes a file is paused or evicted.
#include <gmock/gmock.h>
#include <netcdf.h>

#include <csignal>
#include <thread>

#include "support/job.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

class FencingJobTest : public testing::Test {
 protected:
  Job& start_job(const std::string& failure_timeout) {
    job_.emplace(JobOptions{.options = {"--failure-timeout", failure_timeout, "--restart=phases"},
                            .command = {NODE_TEST_WRITER}});
    job_->wait_for_output("writer is waiting");
    return *job_;
  }

  std::vector<int> read_steps() const {
    int file = 0;
    size_t step_count = 0;
    EXPECT_EQ(nc_open((job_->get_path() / "steps.nc").c_str(), NC_NOWRITE, &file), NC_NOERR);
    nc_inq_dimlen(file, 0, &step_count);
    std::vector<int> steps(step_count);
    nc_get_var_int(file, 0, steps.data());
    nc_close(file);
    return steps;
  }

  void expect_exact_output(bool is_eviction_expected) {
    write_file(job_->get_path() / "continue", "");
    const ProcessResult result = job_->wait_for_exit();
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_EQ(Value(result.error_output, HasSubstr("evicted")), is_eviction_expected) << result;
    EXPECT_EQ(exists(job_->get_path() / "successor"), is_eviction_expected);
    EXPECT_FALSE(exists(job_->get_path() / "stale-write"));
    EXPECT_THAT(read_steps(), testing::ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8, 9));
  }

  // Returns when rank 0 runs on node 0 again, so that no move interrupts a write.
  void wake_evicted_node() {
    job_->wait_for_output("successor is waiting\n");
    job_->signal_node(0, SIGCONT);
    job_->wait_for_output("successor is waiting\nsuccessor is waiting\n");
  }

 private:
  std::optional<Job> job_;
};

TEST_F(FencingJobTest, NoThreadOfAnEvictedRankRunsAfterItWakes) {
  start_job("2").signal_node(0, SIGSTOP);
  wake_evicted_node();
  expect_exact_output(true);
}

TEST_F(FencingJobTest, RunningRankOfASilentNodeStopsBeforeItsSuccessorStarts) {
  ::kill(start_job("2").get_node_process_id(0), SIGSTOP);
  wake_evicted_node();
  expect_exact_output(true);
}

TEST_F(FencingJobTest, PauseBetweenTheLeaseAndTheTimeoutRestartsNothing) {
  Job& job = start_job("8");
  job.signal_node(0, SIGSTOP);
  std::this_thread::sleep_for(std::chrono::milliseconds(4100));
  job.signal_node(0, SIGCONT);
  expect_exact_output(false);
}

TEST_F(FencingJobTest, PauseOfTheWholeJobRestartsNothing) {
  Job& job = start_job("2");
  for (const unsigned node_index : {0, 1, 2}) job.signal_node(node_index, SIGSTOP);
  std::this_thread::sleep_for(std::chrono::seconds(3));
  for (const unsigned node_index : {0, 1, 2}) job.signal_node(node_index, SIGCONT);
  expect_exact_output(false);
}

TEST(FencingWithoutALease, WriteOfAProtectedRankWaitsForItsBackupAndNeverFollowsTheEviction) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "a sanitizer build protects no rank";
#endif
  Job job({.options = {"--failure-timeout=2"}, .command = {NODE_TEST_APPENDER}});
  job.wait_for_output("writer is waiting");
  ::kill(job.get_node_process_id(0), SIGSTOP);
  job.wait_for_output("successor is waiting");
  write_file(job.get_path() / "continue", "");
  job.wait_for_output("finished");
  job.signal_node(0, SIGCONT);
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(read_file(job.get_path() / "restart-counts"), "1\n");
}

TEST(EvictedNode, EndsOnASignalThatArrivedDuringItsPause) {
  Job job({.options = {"--failure-timeout=1", "--restart=phases"}, .command = {NODE_TEST_WRITER}});
  job.wait_for_output("writer is waiting");
  const pid_t node_id = job.get_node_process_id(0);
  job.signal_node(0, SIGSTOP);
  job.wait_for_output("successor is waiting");
  ::kill(node_id, SIGTERM);
  job.signal_node(0, SIGCONT);
  job.wait_for_condition([&] { return ::kill(node_id, 0) != 0; }, "the exit of node 0");
  write_file(job.get_path() / "continue", "");
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.error_output, testing::Not(HasSubstr("joined")));
}

}  // namespace
}  // namespace tidemark::test
