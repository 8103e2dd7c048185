#include "bindings/programs.h"

#include <csignal>

namespace tidemark::test {
namespace {

Command append_arguments(Command command, const Command& arguments) {
  command.insert(command.end(), arguments.begin(), arguments.end());
  return command;
}

}  // namespace

Command build_native_command(const std::string& name, const Command& arguments) {
  return append_arguments({BUILD_DIRECTORY "/bin/" + name}, arguments);
}

Command build_python_command(const std::string& script, const Command& arguments) {
  const std::string source_directory = SOURCE_DIRECTORY;
  return append_arguments({"env", "PYTHONPATH=" + source_directory + "/bindings/python",
                           PYTHON_EXECUTABLE, "-B", source_directory + "/" + script},
                          arguments);
}

void expect_success(const ProcessResult& result) {
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.output, testing::EndsWith("passed\n")) << result;
}

void expect_failure(const ProcessResult& result, const std::string& text) {
  EXPECT_NE(result.exit_status, 0) << result;
  EXPECT_THAT(result.error_output, testing::HasSubstr(text));
}

ProcessResult run_with_kill_at_pause(const Command& command) {
  Job job({.options = {"--restart=phases"}, .command = command});
  job.wait_for_output("paused");
  EXPECT_TRUE(job.signal_node(1, SIGKILL));
  return job.wait_for_exit();
}

std::string run_script(const TemporaryDirectory& directory, const std::string& script) {
  const ProcessResult result =
      Process(directory, {"sh", "-e", "-c", script},
              {"SOURCE_DIRECTORY=" SOURCE_DIRECTORY, "BUILD_DIRECTORY=" BUILD_DIRECTORY,
               "PYTHON=" PYTHON_EXECUTABLE})
          .wait_for_exit();
  EXPECT_EQ(result.exit_status, 0) << script << "\n" << result;
  return result.output;
}

}  // namespace tidemark::test
