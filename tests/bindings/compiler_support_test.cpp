// A compiler must neither cache nor copy shared memory across a synchronization without an error.
#include "bindings/programs.h"

namespace tidemark::test {
namespace {

class CompilerSupport : public testing::Test {
 protected:
  void SetUp() override {
    if (!kHasFortran) GTEST_SKIP() << "no Fortran compiler";
  }

  // Runs `script` with an installation in `prefix`, and returns its output.
  std::string run_with_installation(const std::string& script) const {
    return run_script(directory_, R"sh(
      cmake --install "$BUILD_DIRECTORY" --prefix prefix >&2
      export PATH="$PWD/prefix/bin:$PATH"
      export PKG_CONFIG_PATH="$(dirname "$(find "$PWD/prefix" -name tidemark.pc)")"
      tests="$SOURCE_DIRECTORY/tests"
      run_matrix() { "$PYTHON" -B "$tests/bindings/compilers/run_matrix.py" --sample-size 32 "$@"; }
      build_module() {
        cmake -S prefix/include/tidemark/fortran -B module_build "$@" >&2
        cmake --build module_build >&2
        cmake --install module_build --prefix module >&2
        PKG_CONFIG_PATH="$PWD/module/lib/pkgconfig:$PKG_CONFIG_PATH"
      }
      run_consumer() {
        cmake -S "$tests/bindings/consumer" -B build -DCMAKE_PREFIX_PATH="$PWD/module;$PWD/prefix" \
          "$@" >&2
        cmake --build build --target tide >&2
        tidemark run --nodes 2 -- build/tide
      }
      )sh" + script);
  }

  TemporaryDirectory directory_;
};

// The sample has copies, so each outcome must occur.
auto has_values_and_errors() { return testing::ContainsRegex("'ok': [0-9]+, 'error': [0-9]+"); }

TEST_F(CompilerSupport, PluginCoversOptimizedCode) {
  EXPECT_THAT(run_with_installation("run_matrix plugin gfortran -O3 -flto"),
              has_values_and_errors());
}

TEST_F(CompilerSupport, PluginCoversUnoptimizedCode) {
  EXPECT_THAT(run_with_installation("run_matrix plugin gfortran -O0 -fcheck=no-array-temps"),
              has_values_and_errors());
}

TEST_F(CompilerSupport, OptionsReplaceThePlugin) {
  const std::string output = run_with_installation(
      "build_module -DTIDEMARK_GFORTRAN_PLUGIN=OFF; run_matrix options gfortran -O3; run_consumer");
  EXPECT_THAT(output, has_values_and_errors());
  EXPECT_THAT(output, testing::EndsWith("RESULT 1 2 3 4 5\n"));
}

TEST_F(CompilerSupport, FlangBuildsTheModuleWithItsOptions) {
  if (!std::filesystem::exists("/usr/bin/flang-22")) GTEST_SKIP() << "flang-22 is not installed";
  const std::string output = run_with_installation(
      "export FC=flang-22; build_module; run_matrix flang flang-22 -O2; run_consumer");
  EXPECT_THAT(output, has_values_and_errors());
  EXPECT_THAT(output, testing::EndsWith("RESULT 1 2 3 4 5\n"));
}

ProcessResult run_copy_form(const std::string& form) {
  return run_job({.node_count = 2,
                  .command = build_native_command("bindings_argument_copies_fortran", {form})});
}

TEST_F(CompilerSupport, CopiesOutsideSynchronizationAreAccepted) {
  expect_success(run_copy_form("correct"));
}

TEST_F(CompilerSupport, SynchronizationWithACopyNamesItsLine) {
  for (const char* form : {"forwarded", "function", "indirect", "derived_type", "character",
                           "output_character", "derived_component", "lock", "other_thread"}) {
    const ProcessResult result = run_copy_form(form);
    EXPECT_EQ(result.exit_status, 1) << form;
    EXPECT_THAT(result.error_output,
                testing::ContainsRegex("temporary copy.*At line [0-9]+ of file .*argument_copies"))
        << form;
  }
}

TEST_F(CompilerSupport, RequestedWarningsAboutCopiesRemain) {
  EXPECT_EQ(run_with_installation(R"sh(
    for option in "-O2 -fexceptions -fchecking" -fcheck=array-temps -fcheck=all,no-array-temps; do
      gfortran $option -fopenmp "$tests/bindings/workers/argument_copies.f90" \
        $(pkg-config --cflags --libs tidemark-fortran)
      ./a.out correct >output 2>&1
      grep -q 'array temporary' output && echo warned || echo silent
    done)sh"),
            "silent\nwarned\nsilent\n");
}

// A compiler without these bugs would give the sum 34 in place of each error.
TEST_F(CompilerSupport, MiscompiledSectionsAreRefused) {
  const std::string output = run_with_installation(R"sh(
    flags=$(pkg-config --cflags --libs tidemark-fortran)
    for option in -O0 "-O2 -fchecking"; do
      gfortran $option -fopenmp "$tests/bindings/compilers/associate_names.f90" $flags
      ./a.out correct
      for form in section subsection thread; do
        ./a.out $form 2>&1 | grep -c -e '^34' -e 'error: .* noncontiguous associate name'
      done
    done
    gfortran -c "$tests/bindings/compilers/component_pointer.f90" $flags 2>&1 |
      grep -c 'would pass the first component')sh");
  EXPECT_THAT(output, testing::MatchesRegex("(26 26 14 34 34 34[[:space:]]*1\n1\n1\n){2}1\n"));
}

TEST_F(CompilerSupport, PointerToAComponentHasItsElements) {
  EXPECT_EQ(run_with_installation(R"sh(
    for option in -O0 "-O2 -fchecking -fcheck=bounds"; do
      gfortran $option -fopenmp "$tests/bindings/compilers/component_sections.f90" \
        $(pkg-config --cflags --libs tidemark-fortran)
      ./a.out && echo passed
    done)sh"),
            "passed\npassed\n");
}

TEST_F(CompilerSupport, AssumedSizeRankPassesItsData) {
  EXPECT_EQ(run_with_installation(R"sh(
    for option in -O0 "-O2 -fchecking -fcheck=bounds"; do
      gfortran $option "$tests/bindings/compilers/assumed_size_rank.f90" \
        $(pkg-config --cflags --libs tidemark-fortran)
      ./a.out
    done)sh"),
            "passed\npassed\n");
}

// The other pointer assignments of that file must compile.
TEST_F(CompilerSupport, PointerToAPartOfAComplexComponentIsRefused) {
  EXPECT_EQ(run_with_installation(R"sh(
    gfortran -c "$tests/bindings/compilers/complex_parts.f90" \
      $(pkg-config --cflags tidemark-fortran) 2>&1 | grep -o '! [a-z]*$')sh"),
            "! refused\n! refused\n! refused\n");
}

TEST_F(CompilerSupport, TransferOfAComponentIsRight) {
  EXPECT_EQ(run_with_installation(R"sh(
    gfortran -O2 -flto "$tests/bindings/compilers/transfers.f90" \
      $(pkg-config --cflags --libs tidemark-fortran)
    ./a.out && echo passed)sh"),
            "passed\n");
}

// kernel.c does not include tidemark.h.
TEST_F(CompilerSupport, ClangIgnoresRestrictInEveryFile) {
  EXPECT_EQ(run_with_installation(R"sh(
    project="$tests/bindings/compilers/restrict"
    for compiler in "clang -std=c99" "clang++ -x c++"; do
      $compiler -O2 -Wall -Wpedantic -Werror "$project/main.c" "$project/kernel.c" \
        $(pkg-config --cflags --libs tidemark)
      tidemark run --nodes 2 -- ./a.out
    done
    CC=clang cmake -S "$project" -B build -DCMAKE_BUILD_TYPE=Release \
      -DCMAKE_PREFIX_PATH="$PWD/prefix" >&2
    cmake --build build >&2
    tidemark run --nodes 2 -- build/tide)sh"),
            "1 1\n1 1\n1 1\n");
}

}  // namespace
}  // namespace tidemark::test
