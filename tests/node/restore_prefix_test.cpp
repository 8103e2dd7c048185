#include "node/wrappers/restore_prefix.h"

#include <gmock/gmock.h>

namespace tidemark {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(RestorePrefix, KeepsTheTextOfTheOption) {
  EXPECT_THAT(resolve_restore_prefix(R"(run "a b"  $HOME;*)", {"apptainer", "exec", "a", "b"}),
              ElementsAre("run", "a b", "$HOME;*"));
}

TEST(RestorePrefix, IsDerivedUpToTheImage) {
  EXPECT_THAT(
      resolve_restore_prefix("", {"/opt/singularity", "-q", "exec", "--nv", "-B", "a:b", "--pwd=c",
                                  "image.sif", "./solver", "--nv"}),
      ElementsAre("/opt/singularity", "-q", "exec", "--nv", "-B", "a:b", "--pwd=c", "image.sif"));
}

TEST(RestorePrefix, IsNotDerivedFromOtherCommandsOrOptions) {
  const std::vector<std::vector<std::string>> commands{
      {"apptainer", "run", "image.sif"},
      {"apptainer", "exec", "--writable-tmpfs", "image.sif", "./solver"},
      {"apptainer", "exec", "--overlay", "overlay.img", "image.sif", "./solver"},
      {"apptainer", "exec", "--bind"},
      {"apptainer"},
      {"docker", "exec", "name", "./solver"}};
  for (const auto& command : commands) EXPECT_THAT(resolve_restore_prefix("", command), IsEmpty());
}

}  // namespace
}  // namespace tidemark
