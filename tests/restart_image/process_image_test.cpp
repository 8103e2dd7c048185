#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include "restart/image/processor_features.h"
#include "restart_image/program/scenarios.h"
#include "support/process.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;
using Command = std::vector<std::string>;

class ProcessImageTest : public testing::Test {
 protected:
  ProcessResult run_program(Command prefix, const std::string& argument) {
    prefix.insert(prefix.end(), {program_, argument});
    return Process(directory_, prefix).wait_for_exit();
  }

  // Restores each image that the scenario saves in a new process.
  void expect_scenario_passes(const std::string& scenario, const Command& save_prefix = {},
                              const Command& restore_prefix = {}) {
    ProcessResult result = run_program(save_prefix, scenario);
    ASSERT_EQ(result.exit_status, kSavedStatus) << result;
    while (result.exit_status == kSavedStatus) result = run_program(restore_prefix, "restore");
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_EQ(result.output, "passed\n");
  }

  static void expect_refusal(const ProcessResult& result, const std::string& reason) {
    EXPECT_EQ(result.exit_status, kRefusedStatus) << result;
    EXPECT_THAT(result.error_output, HasSubstr(reason));
  }

  void copy_program() {
    program_ = directory_.get_path() / "program";
    std::filesystem::copy_file(IMAGE_TEST_PROGRAM, program_);
  }

  TemporaryDirectory directory_;
  std::string program_ = IMAGE_TEST_PROGRAM;
};

class ScenarioTest : public ProcessImageTest, public testing::WithParamInterface<const char*> {};

TEST_P(ScenarioTest, Passes) { expect_scenario_passes(GetParam()); }

INSTANTIATE_TEST_SUITE_P(ProcessImage, ScenarioTest,
                         testing::Values("omit_empty_pages", "keep_unusual_mappings",
                                         "enter_renamed_directory", "repeat_ten_cycles",
                                         "run_openmp_regions", "keep_floating_point_state",
                                         "keep_identifiers", "save_during_library_calls",
                                         "retry_after_timeout", "keep_signal_state", "keep_timers",
                                         "read_clocks"),
                         [](const auto& info) { return info.param; });

TEST_F(ProcessImageTest, HeapAndStackGrowWithAnyAddressLayout) {
  const std::vector<Command> layouts{
      {}, {"prlimit", "--stack=unlimited"}, {"prlimit", "--stack=1048576"}};
  for (const Command& save_layout : layouts) {
    for (const Command& restore_layout : layouts) {
      for (int trial = 0; trial < 3; ++trial) {
        expect_scenario_passes("grow_heap_and_stack", save_layout, restore_layout);
      }
    }
  }
}

TEST_F(ProcessImageTest, NeedsOnlyTheSystemCallsOfLinux418) {
  expect_scenario_passes("run_openmp_regions", {IMITATE_LINUX_4_18}, {IMITATE_LINUX_4_18});
}

TEST_F(ProcessImageTest, NeedsNoPrivilege) {
  copy_program();
  ::chmod(directory_.get_path().c_str(), 0777);
  const Command prefix =
      ::geteuid() == 0 ? Command{"setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"}
                       : Command{};
  expect_scenario_passes("run_openmp_regions", prefix, prefix);
  expect_scenario_passes("keep_unusual_mappings", prefix, prefix);
}

TEST_F(ProcessImageTest, DoesNotNeedTheOriginalExecutable) {
  copy_program();
  ASSERT_EQ(run_program({}, "grow_heap_and_stack").exit_status, kSavedStatus);
  write_file(std::exchange(program_, IMAGE_TEST_PROGRAM), "another build");
  EXPECT_EQ(run_program({}, "restore").output, "passed\n");
}

TEST_F(ProcessImageTest, NamesAWritableSharedMapping) {
  expect_refusal(run_program({}, "map_shared_file"), "shared mapping of /memfd:exchange-buffer");
}

TEST_F(ProcessImageTest, RaisesTheSoftDescriptorLimitAndNamesTheHardOne) {
  expect_scenario_passes("grow_heap_and_stack", {"prlimit", "--nofile=64:1024"});
  expect_refusal(run_program({"prlimit", "--nofile=64"}, "read_clocks"), "ulimit -Hn is 64");
}

TEST_F(ProcessImageTest, SurvivesTheFileSizeLimit) {
  expect_refusal(run_program({"prlimit", "--fsize=100000"}, "read_clocks"), "exceeds ulimit -f");
}

TEST_F(ProcessImageTest, KeepsBoundThreadsOnTheirProcessors) {
  const Command prefix{"env", "OMP_PROC_BIND=true"};
  expect_scenario_passes("run_openmp_regions", prefix, prefix);
}

TEST_F(ProcessImageTest, RefusesACorruptImage) {
  ASSERT_EQ(run_program({}, "read_clocks").exit_status, kSavedStatus);
  std::string image = read_file(directory_.get_path() / "image");
  image[image.size() - 100] ^= 1;
  write_file(directory_.get_path() / "image", image);
  expect_refusal(run_program({}, "restore"), "the process image is corrupt");
}

TEST(ProcessorFeaturesTest, NamesWhatIsMissing) {
  EXPECT_EQ(find_processor_difference(describe_processor(), describe_processor()), std::nullopt);
  EXPECT_EQ(find_processor_difference("xcr0=0x7 avx", "xcr0=0x7 avx avx2"), std::nullopt);
  EXPECT_THAT(find_processor_difference("xcr0=0x7 avx fma", "xcr0=0x77 avx2 fma").value(),
              HasSubstr("needs a processor with xcr0=0x7 avx, but"));
}

}  // namespace
}  // namespace tidemark::test
