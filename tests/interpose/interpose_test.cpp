// System calls and signal handlers in the workers of real jobs.
#include <gmock/gmock.h>

#include "support/job.h"

namespace tidemark::test {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;

ProcessResult run_program(std::vector<std::string> command, std::vector<std::string> options = {}) {
  return run_job({.node_count = 2,
                  .worker_count = 2,
                  .options = std::move(options),
                  .command = std::move(command)});
}

ProcessResult run_worker_tests(const std::string& filter) {
  return run_program({INTERPOSE_TEST_WORKER, "--gtest_filter=" + filter});
}

void expect_success(const ProcessResult& result) {
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.output, HasSubstr("passed\n")) << result;
}

void expect_crash_with_report(const ProcessResult& result, const std::string& report) {
  EXPECT_NE(result.exit_status, 0) << result;
  EXPECT_THAT(result.error_output, HasSubstr(report));
  EXPECT_THAT(result.error_output, ContainsRegex("rank 1.*(SEGV|Segmentation)"));
}

TEST(SystemCalls, FilesWorkInEveryPageState) { expect_success(run_worker_tests("Files.*")); }

TEST(SystemCalls, ResultsEqualThoseOnLocalMemory) {
  expect_success(run_worker_tests("Semantics.*"));
}

TEST(SystemCalls, ProgramCannotChangeSharedMappings) {
  expect_success(run_worker_tests("Mappings.*"));
}

TEST(SystemCalls, BufferMayExceedTheMemoryLimit) {
  expect_success(run_job({.node_count = 8,
                          .worker_count = 8,
                          .options = {"--memory-limit", "64M"},
                          .command = {INTERPOSE_TEST_WORKER, "--gtest_filter=MemoryLimit.*"}}));
}

TEST(SignalHandlers, LaterHandlersDoNotBreakSharing) {
  expect_success(run_worker_tests("Handlers.*"));
}

TEST(SignalHandlers, HandlerThatRaisesTheSignalAgainEndsTheJob) {
  expect_crash_with_report(run_worker_tests("Crash.*"), "report of the application");
}

#ifdef FORTRAN_WORKER
TEST(SystemCalls, FortranTransfersSharedArrays) { expect_success(run_program({FORTRAN_WORKER})); }
#endif

#ifdef PYTHON_EXECUTABLE
ProcessResult run_python_function(const std::string& name) {
  const std::string directory = SOURCE_DIRECTORY;
  return run_program({"env", "PYTHONPATH=" + directory + "/bindings/python", PYTHON_EXECUTABLE,
                      "-B", directory + "/tests/interpose/worker/scenarios.py", name});
}

TEST(SystemCalls, PythonTransfersSharedArrays) {
  expect_success(run_python_function("transfer_files"));
}

TEST(SignalHandlers, PythonReinstallsFaulthandler) {
  expect_crash_with_report(run_python_function("reinstall_faulthandler"),
                           "in dereference_null_pointer");
}
#endif

}  // namespace
}  // namespace tidemark::test
