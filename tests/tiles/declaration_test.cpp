// A wrong declaration ends the job, with the rank and the cell.
#include "tidemark/tiles.h"
#include "tiles/tile_jobs.h"

namespace tidemark::test {
namespace {

// Rank 1 owns the columns from 1500, and reads column 1499 too.
JobOptions build_access(const char* operation, const char* column, unsigned flags = 0,
                        const char* scenario = "access_double") {
  return build_options(2, {scenario, operation, column, std::to_string(flags)});
}

JobOptions build_integer_read(const char* variant, unsigned flags = 0) {
  return build_options(2, {"integer", variant, std::to_string(flags)});
}

TEST(WrongDeclaration, AccessToAPageWithoutDeclaredCellsFaults) {
  const std::string message =
      "rank 1: the program reads cell [7, 600] of tiled array \"depth\", which is outside";
  expect_error(build_access("copy", "600"), message);
  expect_error(use_old_kernel(build_access("copy", "600")), message);
}

TEST(WrongDeclaration, ResultOfAnUndeclaredCellNamesThatCell) {
  const std::string message =
      "rank 1: cell [7, 1500] of tiled array \"depth\" depends on cell [7, 1498] of tiled array";
  expect_error(build_access("copy", "1498"), message);
  expect_error(build_options(2, {"gather_undeclared"}), message);
  expect_error(build_access("add", "1498", TDM_COMPACT | TDM_ALLOW_INVALID_OPERATIONS), message);
  expect_error(build_access("add", "1498", 0, "access_float"),
               "rank 1: cell [7, 1500] of tiled array \"depth\" depends on a cell that is outside");
}

TEST(WrongDeclaration, ComparisonWithAnUndeclaredCellRaisesTheInvalidFlag) {
  expect_error(build_access("compare", "1498"), "rank 1: the program has raised FE_INVALID");
  expect_success(run_job(build_access("compare", "1498", TDM_ALLOW_INVALID_OPERATIONS)));
  expect_success(run_job(build_access("compare", "1499")));
}

#ifdef __x86_64__
TEST(WrongDeclaration, ComparisonOnAnotherThreadOrAfterFinalizationEndsTheJob) {
  for (const char* variant : {"early_thread", "late_thread", "finalized"}) {
    for (const char* type : {"double", "long_double"})
      expect_error(build_options(2, {"unnoticed", variant, type}),
                   "rank 1: the program has raised FE_INVALID");
  }
}

TEST(RightDeclaration, TrappedLongDoubleOperationHasItsResultOrEndsTheJob) {
  expect_success(run_job(build_options(2, {"freed_quotient", "adjacent"})));
  expect_error(build_options(2, {"freed_quotient", "distant"}),
               "FE_INVALID in long double arithmetic, and Tidemark cannot tell");
}

TEST(WrongDeclaration, ComparisonOnAThreadThatBlocksSignalsEndsTheJob) {
  expect_error(build_options(2, {"masked_thread"}), "rank 1: the program has raised FE_INVALID");
}

TEST(WrongDeclaration, FirstAccessesAreCheckedOneByOne) {
  for (const char* variant : {"early", "finalized"})
    expect_error(build_integer_read(variant), "rank 1: the program reads cell [7, 1498]");
  expect_error(use_old_kernel(build_integer_read("early", TDM_ALLOW_INVALID_OPERATIONS)),
               "rank 1: the program reads cell [7, 1498]");
}

TEST(WrongDeclaration, FlagExtendsTheCheckToAllAccesses) {
  expect_error(build_integer_read("late", TDM_CHECK_ALL_ACCESSES),
               "rank 1: the program reads cell [7, 1498]");
  expect_error(build_options(2, {"vector", std::to_string(TDM_CHECK_ALL_ACCESSES)}),
               "rank 0: the program reads cell [7, 1501]");
}

TEST(RightDeclaration, UnusedElementsOfAVectorAreAccepted) {
  expect_success(run_job(build_options(2, {"vector", "0"})));
  expect_success(run_job(build_options(2, {"masked_vector"})));
  expect_success(run_job(build_options(2, {"aligned_vector", "1499"})));
}

TEST(WrongDeclaration, AlignedVectorWithoutADeclaredCellIsRefused) {
  expect_error(build_options(2, {"aligned_vector", "1497"}), "rank 1: the program reads cell [7, ");
}

TEST(RightDeclaration, InvalidOperationsWithoutAnUndeclaredCellAreAccepted) {
  expect_success(run_job(build_options(2, {"invalid_operations"})));
}

class OperandForm : public testing::TestWithParam<const char*> {};

TEST_P(OperandForm, RevealsAnUndeclaredCellAfterOtherInvalidOperations) {
  expect_error(build_options(2, {"invalid_operations", GetParam()}),
               "rank 0: the program has raised FE_INVALID in an operation with cell [0, 1] of");
}

INSTANTIATE_TEST_SUITE_P(Tiles, OperandForm,
                         testing::Values("register", "scaled", "relative", "rounding", "conversion",
                                         "thread_local", "x87", "upper_half", "fused",
                                         "high_register", "widest", "masked", "broadcast"),
                         [](const auto& info) { return info.param; });
#endif

TEST(WrongDeclaration, AnOperationOnTheWholeArrayFaults) {
  expect_error(build_integer_read("first"), "rank 1: the program reads cell [0, 1498]");
  expect_error(build_integer_read("last"), "rank 0: the program reads cell [1999, 1501]");
}

TEST(WrongDeclaration, OutputOfAnUndeclaredCellNamesThatCell) {
  for (const char* variant : {"write", "fwrite"})
    expect_error(build_integer_read(variant), "rank 1: the program reads cell [7, 1498]");
}

TEST(WrongDeclaration, WriteOutsideTheTileNamesTheCell) {
  expect_error(build_access("write", "1499"),
               "rank 1: the program has written cell [7, 1499] of tiled array \"depth\", which is "
               "in this rank's halo");
  expect_error(build_access("write", "1498", TDM_COMPACT, "access_float"),
               "rank 1: the program has written cell [7, 1498] of tiled array \"depth\", which is "
               "outside");
}

TEST(WrongDeclaration, AccessDuringSynchronizationIsRefused) {
  expect_error(
      build_options(2, {"concurrent_access"}),
      "rank 1: cell [7, 1500] of tiled array \"depth\" is accessed during tdm_wait_barrier");
}

struct Mistake {
  const char* name;
  const char* message;
};

std::ostream& operator<<(std::ostream& stream, const Mistake& mistake) {
  return stream << mistake.name;
}

class WrongArguments : public testing::TestWithParam<Mistake> {};

TEST_P(WrongArguments, AreRefused) {
  expect_error(build_options(2, {"mistake", GetParam().name}), GetParam().message);
}

INSTANTIATE_TEST_SUITE_P(
    Tiles, WrongArguments,
    testing::Values(Mistake{"overlap", "cell [0, 1499] is in the tiles of both rank 0 and rank 1"},
                    Mistake{"extent", "(2000, 3001), but rank 1 has (2001, 3001)"},
                    Mistake{"range", "dimensions[1]: begin 1500 and end 3002 are no range"},
                    Mistake{"repeated_index", "dimensions[0]: indices has 4 twice"},
                    Mistake{"periodic", "which TDM_COMPACT does not support"},
                    Mistake{"contribution", "call tdm_wait_barrier first"},
                    Mistake{"position", "called after tdm_map_position"},
                    Mistake{"barrier", "rank 1 has arrived at a barrier or declared another"},
                    Mistake{"redeclaration", "has declared another tile or halo under this name"},
                    Mistake{"integer", "only floating-point numbers"},
                    Mistake{"element", "\"depth\" exists with other ones"},
                    Mistake{"tiling", "\"depth\" exists with other ones"},
                    Mistake{"region", "region \"depth\""},
                    Mistake{"buffer", "buffer_size is 8, but the slices have 6002000 cells"},
                    Mistake{"array", "was not returned by tdm_map_tiled_array"}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace tidemark::test
