// Node 1 fails before its rank has called tdm_init_worker.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>

#include "support/job.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

std::string read_first_word(const std::string& path) {
  std::string word;
  std::ifstream(path) >> word;
  return word;
}

class SecondStart : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    constexpr int kSetSyscallUserDispatch = 59;
    if (::prctl(kSetSyscallUserDispatch, 0, 0, 0, 0) != 0) GTEST_SKIP() << "requires Linux 5.11";
  }

  void start_job(const std::vector<std::string>& command) {
    options_.command = command;
    job_.emplace(options_);
    write_file(job_->get_path() / "input", "terrain");
    ASSERT_EQ(::mkfifo((job_->get_path() / "pipe").c_str(), S_IRWXU), 0);
    wait_for_process("comm", "begin");
  }

  // Waits until that file of rank 1's first process begins with `expected_word`.
  void wait_for_process(const std::string& file_name, const std::string& expected_word) {
    const std::string children_path =
        fmt::format("/proc/{0}/task/{0}/children", job_->get_node_process_id(1));
    job_->wait_for_condition(
        [&] {
          return read_first_word(fmt::format("/proc/{}/{}", read_first_word(children_path),
                                             file_name)) == expected_word;
        },
        fmt::format("{} of rank 1 to be {}", file_name, expected_word));
  }

  ProcessResult run_with_failure(const std::vector<std::string>& command) {
    start_job(command);
    write_file(job_->get_path() / "begin", "");
    wait_for_process("comm", "continue");
    job_->signal_node(1, SIGKILL);
    job_->wait_for_output("rank 1 starts again without a checkpoint");
    write_file(job_->get_path() / "continue", "");
    return job_->wait_for_exit();
  }

  void expect_unverified_result(const std::vector<std::string>& command) {
    const ProcessResult result = run_with_failure(command);
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.output, HasSubstr("restart count 1\n"));
    EXPECT_THAT(
        result.error_output,
        HasSubstr("tidemark: the result of rank 1 is unverified: its command runs a second"));
  }

  JobOptions options_{.options = {"--failure-timeout", "60"}};
  std::optional<Job> job_;
};

class SetupWithoutEffect : public SecondStart {};
class SetupWithEffect : public SecondStart {};

TEST_P(SetupWithoutEffect, IsExact) {
  const ProcessResult result = run_with_failure({SETUP_PROGRAM, GetParam()});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(result.output,
            GetParam() == "buffered_output" ? "banner\nrestart count 1\n" : "restart count 1\n");
}

TEST_P(SetupWithEffect, IsUnverified) { expect_unverified_result({SETUP_PROGRAM, GetParam()}); }

INSTANTIATE_TEST_SUITE_P(, SetupWithoutEffect,
                         testing::Values("read_input", "block_signal", "backtrace_handlers",
                                         "buffered_output"));
INSTANTIATE_TEST_SUITE_P(, SetupWithEffect,
                         testing::Values("flushed_output", "append", "inline_call", "open_pipe",
                                         "signal_handler", "thread", "child"));

TEST_F(SecondStart, OfAWrapperIsUnverified) {
  expect_unverified_result({"env", SETUP_PROGRAM, "read_input"});
}

// The job's directory is on the host's own disk.
class SecondStartOnAnotherHost : public SecondStart {
 protected:
  SecondStartOnAnotherHost() {
    options_.node_count = 0;
    // The script takes the place of ssh, and runs its last argument on this machine.
    const std::filesystem::path script_path = scripts_.get_path() / "ssh";
    // A common directory must not change during the job, so the second start sees no such file.
    write_file(script_path, R"(for argument; do host=$command command=$argument; done
        [ "$host" = 127.0.0.2 ] || export SKIP_WAITS=1
        INPUT_PATH=$(dirname "$0")/data/input exec sh -c "$command")");
    std::filesystem::create_directory(get_data_directory());
    write_file(get_data_directory() / "input", "terrain");
    options_.options = {"--hosts",
                        "127.0.0.1,127.0.0.2,127.0.0.3",
                        "--ssh-command",
                        "sh " + script_path.string(),
                        "--membership-directory",
                        scripts_.get_path() / "store"};
  }

  std::filesystem::path get_data_directory() const { return scripts_.get_path() / "data"; }

  TemporaryDirectory scripts_;
};

TEST_F(SecondStartOnAnotherHost, IsUnverifiedIfItsSetupUsesALocalPath) {
  const ProcessResult result = run_with_failure({SETUP_PROGRAM, "read_input"});
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.error_output, HasSubstr("rank 1 is unverified: on another host, it uses"));
}

TEST_F(SecondStartOnAnotherHost, IsExactWithCommonDirectories) {
  options_.options.insert(options_.options.end(),
                          {"--common-directory", ".", "--common-directory", get_data_directory()});
  const ProcessResult result = run_with_failure({SETUP_PROGRAM, "read_input"});
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(SecondStart, FirstEffectWaitsForTheBackup) {
  start_job({SETUP_PROGRAM, "append"});
  for (const unsigned node_index : {0, 2}) job_->signal_node(node_index, SIGSTOP);
  write_file(job_->get_path() / "begin", "");
  wait_for_process("syscall", std::to_string(SYS_recvfrom));
  EXPECT_FALSE(std::filesystem::exists(job_->get_path() / "log"));
  for (const unsigned node_index : {0, 2}) job_->signal_node(node_index, SIGCONT);
  write_file(job_->get_path() / "continue", "");
  const ProcessResult result = job_->wait_for_exit();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(read_file(job_->get_path() / "log"), "started\n");
}

}  // namespace
}  // namespace tidemark::test
