// The scenario sweep_columns checks every cell that it reads against its closed form.
#include <fmt/format.h>
#include <sysexits.h>

#include <csignal>

#include "system/expectations.h"

namespace tidemark::test {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> get_command(unsigned seed, unsigned grid_count, unsigned thread_count,
                                     const TemporaryDirectory& pause_directory) {
  return {kWorker,
          "sweep_columns",
          std::to_string(seed),
          std::to_string(grid_count),
          "10",
          std::to_string(thread_count),
          pause_directory.get_path()};
}

// A survey that ends by its timeout on a busy machine gives no order. run_jobs() returns whether
// its regions had one, and its expectations hold either way.
void repeat_until_reordered(const std::function<bool()>& run_jobs) {
  constexpr unsigned kMaxAttemptCount = 8;
  for (unsigned attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (run_jobs() || testing::Test::HasFailure()) return;
  }
  FAIL() << "no region has got a page order";
}

bool finish_job(Job& job) {
  expect_success(job.wait_for_exit());
  return job.read_report().at("totals").at("reordered_region_count") != 0;
}

TEST(PageOrder, IsOffByDefault) {
  const TemporaryDirectory directory;
  Job job({.command = get_command(1, 1, 1, directory)});
  EXPECT_FALSE(finish_job(job));
}

TEST(PageOrder, RandomStripsKeepTheirValuesInRegionsThatReplaceEachOther) {
  const TemporaryDirectory directory;
  repeat_until_reordered([&] {
    Job job({.worker_count = 5,
             .options = {"--reorder-pages"},
             .command = get_command(1, 3, 1, directory)});
    return finish_job(job);
  });
}

TEST(PageOrder, RandomStripsKeepTheirValuesWithThreads) {
  const TemporaryDirectory directory;
  repeat_until_reordered([&] {
    Job job({.worker_count = 4,
             .options = {"--reorder-pages"},
             .command = get_command(2, 2, 3, directory)});
    return finish_job(job);
  });
}

TEST(PageOrder, RestartedRanksUseTheOrderOfTheOthers) {
  if (!TIDEMARK_TEST_HAS_RESTART) GTEST_SKIP() << "requires automatic restart";
  repeat_until_reordered([] {
    const TemporaryDirectory directory;
    write_file(directory.get_path() / "pause-3", "");
    Job job({.worker_count = 5,
             .options = {"--reorder-pages"},
             .command = get_command(3, 1, 1, directory)});
    job.wait_for_output("step 3 finished");
    // The report has the count of node 0, the root.
    EXPECT_TRUE(job.signal_node(1, SIGKILL));
    fs::remove(directory.get_path() / "pause-3");
    return finish_job(job);
  });
}

// One program in one directory, which stops at snapshots.
class StoppedJob : public TemporaryDirectory {
 public:
  StoppedJob() {
    for (const char* name : {"pause-3", "pause-7"}) write_file(get_path() / name, "");
  }

  Process start_job(const std::vector<std::string>& options) const {
    std::vector<std::string> words{get_tidemark_executable(), "run", "--workers=4",
                                   "--run-directory=run", "--snapshot-directory=snapshots"};
    words.insert(words.end(), options.begin(), options.end());
    words.emplace_back("--");
    std::ranges::copy(get_command(4, 1, 1, *this), std::back_inserter(words));
    return {*this, words};
  }
  // Returns whether the snapshot has a row size.
  bool stop_after_step(unsigned step, const std::vector<std::string>& options) const {
    Process job = start_job(options);
    job.wait_for_output(fmt::format("step {} finished", step));
    run_command({"snapshot", "--stop", "--run-directory=run"});
    const ProcessResult result = job.wait_for_exit();
    EXPECT_EQ(result.exit_status, EX_TEMPFAIL) << result;
    fs::remove(get_path() / fmt::format("pause-{}", step));
    return std::ranges::any_of(fs::directory_iterator(get_path() / "snapshots"),
                               [](const fs::path& path) {
                                 return path.extension() == ".manifest" &&
                                        read_file(path).find("row_size_bytes") != std::string::npos;
                               });
  }
  std::string export_region() const {
    run_command({"export", "snapshots", "--region=odd", "--output=odd.bin"});
    return read_file(get_path() / "odd.bin");
  }

 private:
  void run_command(std::vector<std::string> words) const {
    words.insert(words.begin(), get_tidemark_executable());
    const ProcessResult result = Process(*this, words).wait_for_exit();
    EXPECT_EQ(result.exit_status, 0) << result;
  }
};

TEST(PageOrder, SnapshotsKeepTheirLayoutAndResumeWithOrWithoutIt) {
  if (!TIDEMARK_TEST_HAS_RESTART) GTEST_SKIP() << "requires automatic restart";
  const StoppedJob plain_job;
  EXPECT_FALSE(plain_job.stop_after_step(3, {"--nodes=3"}));
  const std::string expected_bytes = plain_job.export_region();
  ASSERT_NE(expected_bytes.find_first_not_of('\0'), std::string::npos);
  repeat_until_reordered([&] {
    const StoppedJob job;
    if (!job.stop_after_step(3, {"--nodes=3", "--reorder-pages"})) return false;
    EXPECT_TRUE(job.export_region() == expected_bytes);
    job.stop_after_step(7, {"--nodes=2", "--reorder-pages", "--resume=snapshots"});
    expect_success(job.start_job({"--nodes=3", "--resume=snapshots"}).wait_for_exit());
    return true;
  });
}

}  // namespace
}  // namespace tidemark::test
