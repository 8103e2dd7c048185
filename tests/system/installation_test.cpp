#include <fmt/format.h>

#include "system/expectations.h"

namespace tidemark::test {
namespace {

class ScriptTest : public testing::Test {
 protected:
  std::string run_script(const std::string& script) {
    const ProcessResult result =
        Process(directory, {"sh", "-e", "-c", script},
                {"BUILD_DIRECTORY=" BUILD_DIRECTORY, "CONSUMER_DIRECTORY=" CONSUMER_DIRECTORY})
            .wait_for_exit();
    EXPECT_EQ(result.exit_status, 0) << script << "\n" << result;
    return result.output;
  }

  TemporaryDirectory directory;
};

// An installation that has been moved, as a tarball would be.
class Installation : public ScriptTest {
 protected:
  void SetUp() override {
    run_script(R"(cmake --install "$BUILD_DIRECTORY" --prefix original && mv original moved)");
  }

  void expect_program_runs(const std::string& program) {
    EXPECT_EQ(run_script("moved/bin/tidemark run --nodes 2 --workers 4 -- " + program), "sum 10\n");
  }
};

class InstallationFromPackage : public ScriptTest {
 protected:
  void SetUp() override {
    if (!std::filesystem::exists(BUILD_DIRECTORY "/bin/tidemark-flood")) {
      GTEST_SKIP() << "requires TIDEMARK_WITH_GDAL=ON";
    }
  }

  // The solver's exit status is 0 only if it matches a serial run.
  void expect_solver_runs_without_root(const std::string& prefix) {
    std::string raster = "ncols 16\nnrows 16\nxllcorner 1000\nyllcorner 1000\ncellsize 100\n";
    for (int index = 0; index < 16 * 16; ++index) raster += fmt::format("{} ", index % 16 - 8);
    write_file(directory.get_path() / "coast.asc", raster);
    run_script(fmt::format(R"sh(
        chmod -R a+rwX .
        [ "$(id -u)" != 0 ] || drop_root='setpriv --reuid=65534 --regid=65534 --clear-groups'
        $drop_root {0}/bin/tidemark run --nodes 2 -- {0}/bin/tidemark-flood coast.asc \
          --hours 0.05 --compare-serial --output-directory output)sh",
                           prefix));
    EXPECT_FALSE(read_file(directory.get_path() / "output/max_flood_depth.tif").empty());
  }
};

TEST_F(Installation, ProgramBuildsWithPkgConfig) {
  run_script(R"sh(export PKG_CONFIG_PATH="$(dirname "$(find "$PWD/moved" -name tidemark.pc)")"
                  cc "$CONSUMER_DIRECTORY/sum.c" -o sum $(pkg-config --cflags --libs tidemark))sh");
  expect_program_runs("./sum");
}

TEST_F(Installation, ProgramBuildsWithCMakePackage) {
  run_script(R"(cmake -S "$CONSUMER_DIRECTORY" -B build -DCMAKE_PREFIX_PATH="$PWD/moved"
                cmake --build build)");
  expect_program_runs("build/sum");
}

TEST_F(Installation, LinksOfTheManualResolve) {
  EXPECT_EQ(run_script(R"sh(cd moved/share/doc/tidemark
      grep -oE '\]\([^)#:]+' README.md docs/*.md docs/*/*.md | while IFS=: read -r page link; do
        case $link in *http | *https) continue ;; esac
        [ -e "$(dirname "$page")/${link#??}" ] || echo "$page $link"
      done)sh"),
            "");
}

TEST_F(Installation, BinariesNeedOnlyBaseLibraries) {
  const std::string list_libraries = R"(readelf -d {} | sed -n 's/.*NEEDED.*\[\(.*\)\.so.*/\1/p')";
  const std::string base_libraries = R"(ld-linux[-a-z0-9]*|libc|libm|libgcc_s|libstdc\+\+)";
  EXPECT_THAT(run_script(fmt::format(fmt::runtime(list_libraries), "moved/bin/tidemark")),
              testing::MatchesRegex("((" + base_libraries +
                                    "|libcurl|libcrypto|libssl|libjemalloc|libprotobuf-c)\n)+"));
  EXPECT_THAT(
      run_script(fmt::format(fmt::runtime(list_libraries), "$(find moved -name libtidemark.so)")),
      testing::MatchesRegex("((" + base_libraries + ")\n)+"));
}

TEST_F(InstallationFromPackage, SolverIsItsOwnDebianPackage) {
  run_script(R"(cpack --config "$BUILD_DIRECTORY/CPackConfig.cmake" -B "$PWD/packages")");
  EXPECT_THAT(run_script("dpkg-deb --field packages/tidemark_*.deb Depends"),
              testing::AllOf(testing::HasSubstr("libcurl4"),
                             testing::Not(testing::ContainsRegex("gdal|cairo"))));
  EXPECT_THAT(run_script("dpkg-deb --field packages/tidemark-flood_*.deb Depends"),
              testing::AllOf(testing::HasSubstr("tidemark (= "), testing::HasSubstr("libgdal")));
  run_script(R"(for package in packages/*.deb; do dpkg-deb --extract "$package" unpacked; done)");
  expect_solver_runs_without_root("unpacked/usr");
}

}  // namespace
}  // namespace tidemark::test
