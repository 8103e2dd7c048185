#pragma once

#include <gmock/gmock.h>

#include <fstream>
#include <map>

#include "restart_calls/program/harness.h"
#include "support/process.h"

namespace tidemark::test {

namespace fs = std::filesystem;
using testing::HasSubstr;
using Command = std::vector<std::string>;
using Files = std::map<fs::path, std::string>;

constexpr int kNoKill = -1;

class CallLogTest : public testing::Test {
 protected:
  ProcessResult run_program(const std::string& mode, int kill_point, const std::string& scenario) {
    Command command = prefix_;
    command.insert(command.end(), {program_, mode, std::to_string(kill_point), scenario});
    return Process(directory_, command).wait_for_exit();
  }

  ProcessResult record_scenario(const std::string& scenario, int kill_point = kNoKill,
                                const std::string& mode = "record") {
    fs::remove_all(files_);
    fs::create_directory(files_);
    return run_program(mode, kill_point, scenario);
  }

  ProcessResult restore_process(int kill_point = kNoKill) {
    return run_program("restore", kill_point, "");
  }

  bool can_run_under(Command prefix) {
    prefix.push_back("true");
    return Process(directory_, prefix).wait_for_exit().exit_status == 0;
  }

  Files read_files() const {
    Files files;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(files_)) {
      files[entry.path()] = entry.is_regular_file() ? read_file(entry.path()) : "directory";
    }
    return files;
  }

  // Kills the scenario at each execution point in turn, and its first successor early. Calls
  // `disturb_files` after the first kill, and `check_files` once the scenario has ended.
  void kill_at_each_point(const std::string& scenario, const std::function<void()>& disturb_files,
                          const std::function<void()>& check_files) {
    int point = 0;
    for (; record_scenario(scenario, point).exit_status == kKilledStatus; point += point_stride_) {
      SCOPED_TRACE(testing::Message() << "kill point " << point);
      disturb_files();
      ProcessResult result = restore_process(point % 4);
      if (result.exit_status == kKilledStatus) result = restore_process();
      ASSERT_EQ(result.exit_status, 0) << result;
      check_files();
    }
    EXPECT_GE(point, 8);
  }

  void expect_identical_files(
      const std::string& scenario, const std::function<void()>& disturb_files = [] {}) {
    const ProcessResult result = record_scenario(scenario);
    ASSERT_EQ(result.exit_status, 0) << result;
    const Files expected_files = read_files();
    ASSERT_FALSE(expected_files.empty());
    kill_at_each_point(scenario, disturb_files, [&] { EXPECT_EQ(read_files(), expected_files); });
  }

  static void expect_failure(const ProcessResult& result, int status, const std::string& reason) {
    EXPECT_EQ(result.exit_status, status) << result;
    EXPECT_THAT(result.error_output, HasSubstr(reason));
  }

  TemporaryDirectory directory_;
  fs::path files_ = directory_.get_path() / "files";
  std::string program_ = CALL_TEST_PROGRAM;
  Command prefix_;
  // An odd stride visits the points both before and after an append to the log.
  int point_stride_ = 3;
};

}  // namespace tidemark::test
