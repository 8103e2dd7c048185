#include <random>

#include "restart_calls/call_log_fixture.h"

namespace tidemark::test {
namespace {

class LargeReadTest : public CallLogTest, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    std::string contents(kInputSizeBytes, '\0');
    std::ranges::generate(contents, std::minstd_rand(1));
    write_file(input_path_, contents);
  }

  // A scenario reads one and a half times this size.
  static constexpr size_t kInputSizeBytes = 16 << 20;
  const fs::path input_path_ = directory_.get_path() / "input.bin";
};

TEST_P(LargeReadTest, ReplayReadsTheUnloggedPartAgain) {
  point_stride_ = std::string_view(GetParam()) == "read_between_outputs" ? 17 : 5;
  expect_identical_files(GetParam());
  EXPECT_LT(fs::file_size(directory_.get_path() / "log"), 17 << 20);
}

TEST_P(LargeReadTest, ReplayFailsIfTheUnloggedPartHasChanged) {
  ASSERT_EQ(record_scenario(GetParam()).exit_status, 0);
  std::fstream(input_path_).seekp(kInputSizeBytes - 8) << "replaced";
  expect_failure(restore_process(), kReplayFailedStatus, "input.bin has changed");
  fs::remove(input_path_);
  expect_failure(restore_process(), kReplayFailedStatus, "input.bin cannot be opened");
}

INSTANTIATE_TEST_SUITE_P(CallLog, LargeReadTest,
                         testing::Values("read_beyond_buffer", "read_between_outputs",
                                         "read_in_large_calls", "read_in_small_calls"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace tidemark::test
