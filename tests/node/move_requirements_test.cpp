#include "node/workers/move_requirements.h"

#include <gmock/gmock.h>

#include "common/subprocess.h"

namespace tidemark {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint64_t kMebibyte = uint64_t{1} << 20;

TEST(MoveRequirements, ListsTheCodeAndTheArgumentsThatAreFiles) {
  const std::string program = get_own_executable();
  EXPECT_THAT(list_code_paths(::getpid()), Contains(program));
  EXPECT_THAT(select_regular_files({"--size", program, "/", ""}), ElementsAre(program));
}

TEST(MoveRequirements, NamesAMissingProgramOrFile) {
  EXPECT_THAT(find_unmet_requirement({}, "/missing/program", 0, {}), HasSubstr("/missing/program"));
  EXPECT_THAT(find_unmet_requirement({{"/missing/script.py"}}, "sh", 0, {}),
              HasSubstr("/missing/script.py"));
  EXPECT_EQ(find_unmet_requirement({{get_own_executable()}}, "sh", 0, {}), "");
}

TEST(MoveRequirements, TargetMustHaveTheDirectoryOfALocalFileThatHasBeenRenamed) {
  MoveRequirements requirements{.local_path = "/tmp/missing/result.new"};
  requirements.local_directory_id = identify_parent_directory("/tmp/result");
  EXPECT_EQ(find_unmet_requirement(requirements, "sh", 0, {}), "");
  requirements.local_directory_id = identify_parent_directory("/proc/result");
  EXPECT_THAT(find_unmet_requirement(requirements, "sh", 0, {}), HasSubstr("result.new"));
}

TEST(MoveRequirements, FindsChangedAndRemovedFiles) {
  const std::string program = get_own_executable();
  const auto now = std::chrono::system_clock::now();
  EXPECT_EQ(find_changed_file({program}, now), std::nullopt);
  EXPECT_EQ(find_changed_file({program}, {}), program);
  EXPECT_EQ(find_changed_file({program, "/missing"}, now), "/missing");
}

TEST(MoveRequirements, TargetMustNotLackMoreMemoryThanThePresentNode) {
  MoveRequirements requirements{.shard_bytes = 10 * kMebibyte, .rank_bytes = 30 * kMebibyte};
  const ShardLoad load{.rank_count = 2, .shard_count = 3};
  EXPECT_EQ(find_unmet_requirement(requirements, "sh", 90 * kMebibyte, load), "");
  EXPECT_THAT(find_unmet_requirement(requirements, "sh", 80 * kMebibyte, load),
              HasSubstr("--memory-limit"));
  requirements.missing_bytes = 10 * kMebibyte;
  EXPECT_EQ(find_unmet_requirement(requirements, "sh", 80 * kMebibyte, load), "");
}

}  // namespace
}  // namespace tidemark
