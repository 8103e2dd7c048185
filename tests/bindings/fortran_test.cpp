#include "bindings/programs.h"

namespace tidemark::test {
namespace {

class Fortran : public testing::Test {
 protected:
  void SetUp() override {
    if (!kHasFortran) GTEST_SKIP() << "no Fortran compiler";
  }

  static ProcessResult run_scenario(const std::string& scenario) {
    return run_job({.command = build_native_command("bindings_fortran_worker", {scenario})});
  }
};

TEST_F(Fortran, SharesAllKinds) { expect_success(run_scenario("kinds")); }

TEST_F(Fortran, SharesAllRanksWithBounds) { expect_success(run_scenario("ranks")); }

TEST_F(Fortran, OpenMpThreadsShareArrays) { expect_success(run_scenario("threads")); }

TEST_F(Fortran, DocumentedFileTransfersWork) { expect_success(run_scenario("files")); }

TEST_F(Fortran, StatusArgumentReceivesErrors) { expect_success(run_scenario("statuses")); }

TEST_F(Fortran, RunsKernelsWithOpenMp) {
  expect_success(run_job({.command = build_native_command("bindings_kernel_fortran", {})}));
}

TEST_F(Fortran, NullDereferenceReachesTheRuntimeHandler) {
  const ProcessResult result = run_scenario("null-pointer");
  EXPECT_THAT(result.output, testing::HasSubstr("sum 3"));
  expect_failure(result, "Program received signal SIGSEGV");
}

TEST_F(Fortran, MisuseStopsTheJobWithItsCause) {
  expect_failure(run_scenario("unchecked-status"), "lock_id 41");
  expect_failure(run_scenario("wrong-rank"), "size(extents) is 2");
  expect_failure(run_scenario("real-lock"), "lock_id is not a 32-bit or 64-bit integer");
  expect_failure(run_scenario("repeated-phase"), "phase 2 is below 3");
  expect_failure(run_scenario("unmapped-progress"), "map_position was not called");
}

TEST_F(Fortran, ProgramBuildsWithMovedInstallation) {
  const TemporaryDirectory directory;
  EXPECT_EQ(run_script(directory, R"sh(
    cmake --install "$BUILD_DIRECTORY" --prefix original >&2
    mv original moved
    project="$SOURCE_DIRECTORY/tests/bindings/consumer"
    cmake -S "$project" -B build -DCMAKE_PREFIX_PATH="$PWD/moved" >&2
    cmake --build build >&2
    moved/bin/tidemark run --nodes 2 --workers 4 -- build/sum
    moved/bin/tidemark run --nodes 2 -- build/tide

    export PKG_CONFIG_PATH="$(dirname "$(find "$PWD/moved" -name tidemark.pc)")"
    gfortran moved/include/tidemark/fortran/tidemark.f90 "$project/sum.f90" -o sum \
      $(pkg-config --libs tidemark)
    moved/bin/tidemark run --nodes 2 --workers 3 -- ./sum

    mkdir make && cd make
    gfortran "$project/sum.f90" -o sum $(pkg-config --cflags --libs tidemark-fortran)
    ./sum)sh"),
            "sum 10\nRESULT 1 2 3 4 5\nsum 6\nsum 1\n");
}

TEST_F(Fortran, WiderDefaultKindsWorkWithTheSourceAndWithTheCompiledModule) {
  const TemporaryDirectory directory;
  EXPECT_EQ(run_script(directory, R"sh(
    cmake --install "$BUILD_DIRECTORY" --prefix prefix >&2
    export PKG_CONFIG_PATH="$(dirname "$(find "$PWD/prefix" -name tidemark.pc)")"
    module_directory=prefix/include/tidemark/fortran
    program="$SOURCE_DIRECTORY/tests/bindings/consumer/default_kinds.f90"
    for options in -fdefault-integer-8 -fdefault-real-8 \
        "-fdefault-integer-8 -fdefault-real-8 -fdefault-double-8"; do
      gfortran $options $module_directory/tidemark.f90 "$program" $(pkg-config --libs tidemark)
      prefix/bin/tidemark run --nodes 2 --workers 3 -- ./a.out
      rm tidemark.mod
      gfortran $options -I$module_directory "$program" -ltidemark_fortran \
        $(pkg-config --libs tidemark)
      prefix/bin/tidemark run --nodes 2 --workers 3 -- ./a.out
    done > output
    uniq -c output)sh"),
            "      6 12 6 6 6 3 3.75\n");
}

}  // namespace
}  // namespace tidemark::test
