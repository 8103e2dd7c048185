// The programs workers/replication.* pass their argument as the flags of tdm_init_worker, and then
// 12 barriers. --replication auto tries replay until the 16th.
#include <tidemark/tidemark.h>

#include "bindings/programs.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

class AutomaticReplication : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "fortran" && !kHasFortran) GTEST_SKIP() << "no Fortran compiler";
  }

  static std::string read_summary(unsigned flags) {
    const Command arguments{std::to_string(flags)};
    const ProcessResult result = run_job(
        {.options = {"--summary"},
         .command = GetParam() == "python"
                        ? build_python_command("tests/bindings/workers/replication.py", arguments)
                        : build_native_command("bindings_replication_" + GetParam(), arguments)});
    EXPECT_EQ(result.exit_status, 0) << result;
    return result.error_output;
  }
};

TEST_P(AutomaticReplication, SelectsReplayByDefaultAndWhenAllowed) {
  EXPECT_THAT(read_summary(0), HasSubstr("replication: replay for"));
  EXPECT_THAT(read_summary(TDM_RESTARTABLE | TDM_ALLOW_REPLAY),
              HasSubstr("replication: replay for"));
}

TEST_P(AutomaticReplication, KeepsDiffsForAProgramThatMustOutlastAFailedReplay) {
  for (const unsigned flags : {TDM_RESTARTABLE, TDM_RETURN_ERRORS}) {
    const std::string summary = read_summary(flags);
    EXPECT_THAT(summary, HasSubstr("without TDM_ALLOW_REPLAY"));
    EXPECT_THAT(summary, Not(HasSubstr("replication: replay for")));
  }
}

INSTANTIATE_TEST_SUITE_P(Languages, AutomaticReplication,
                         testing::Values("cpp", "fortran", "python"),
                         [](const auto& information) { return information.param; });

}  // namespace
}  // namespace tidemark::test
