// Every release must resume from these snapshots, which tidemark-flood of each commit wrote with 2
// workers and the options below. Never change them.
#include <gmock/gmock.h>

#include "flood/programs.h"

namespace tidemark::test {
namespace {

class StoredFloodSnapshot : public testing::TestWithParam<std::string> {};

TEST_P(StoredFloodSnapshot, ResumesWithTheSerialResult) {
  const std::string fixtures = SNAPSHOT_FIXTURE_DIRECTORY;
  const std::string directory = fixtures + "/release-" + GetParam();
  for (const auto& [name, worker_count] :
       {std::pair("/flood", 2U), {"/flood", 3U}, {"/flood-last-barrier", 2U}}) {
    const ProcessResult result =
        run_job({2,
                 worker_count,
                 {"--resume=" + directory + name},
                 build_command("tidemark-flood", {fixtures + "/terrain.asc", "--units=metres",
                                                  "--hours=2", "--compare-serial"})});
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_THAT(result.output, testing::HasSubstr("identical, bit for bit")) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(, StoredFloodSnapshot, testing::Values("77f5cb6", "a05858c", "b9f3803"));

}  // namespace
}  // namespace tidemark::test
