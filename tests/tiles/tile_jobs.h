// Jobs of tiles_test_worker.
#pragma once

#include <gmock/gmock.h>

#include "support/job.h"

namespace tidemark::test {

inline std::vector<std::string> build_command(const char* program,
                                              const std::vector<std::string>& arguments) {
  std::vector<std::string> command{program};
  command.insert(command.end(), arguments.begin(), arguments.end());
  return command;
}

inline JobOptions build_options(unsigned worker_count, const std::vector<std::string>& arguments,
                                std::vector<std::string> options = {}) {
  return {std::min(worker_count, 3U), worker_count, std::move(options),
          build_command(TILES_TEST_WORKER, arguments)};
}

inline JobOptions use_old_kernel(JobOptions options) {
  options.command = build_command(IMITATE_LINUX_4_18, options.command);
  return options;
}

inline void expect_success(const ProcessResult& result) {
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.output, testing::EndsWith("passed\n")) << result;
}

inline void expect_error(const JobOptions& options, const std::string& message) {
  const ProcessResult result = run_job(options);
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.error_output, testing::HasSubstr(message)) << result;
}

}  // namespace tidemark::test
