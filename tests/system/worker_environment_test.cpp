#include <fmt/format.h>
#include <sched.h>

#include <set>
#include <sstream>

#include "system/expectations.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

struct ThreadBinding {
  unsigned rank = 0;
  unsigned core_count = 0;
  unsigned first_core = 0;
};

class OpenMp : public testing::Test {
 protected:
  void SetUp() override {
    cpu_set_t mask;
    ASSERT_EQ(::sched_getaffinity(0, sizeof mask, &mask), 0);
    std::vector<int> cores;
    for (int core = 0; core < CPU_SETSIZE && cores.size() < 2; ++core) {
      if (CPU_ISSET(core, &mask)) cores.push_back(core);
    }
    if (cores.size() < 2) GTEST_SKIP() << "requires two cores";
    core_list = fmt::format("{},{}", cores[0], cores[1]);
  }

  // Runs `tidemark run ARGUMENTS` on two cores.
  std::vector<ThreadBinding> run_on_two_cores(const std::string& variables,
                                              const std::string& arguments) {
    const TemporaryDirectory directory;
    const std::string script = fmt::format(R"(env -u OMP_NUM_THREADS {} taskset -c {} "$0" run {})",
                                           variables, core_list, arguments);
    Process launcher(directory,
                     {"sh", "-c", script, get_tidemark_executable(), OPENMP_TEST_WORKER});
    const ProcessResult result = launcher.wait_for_exit();
    EXPECT_EQ(result.exit_status, 0) << result;
    error_output = launcher.read_error_output();
    std::vector<ThreadBinding> threads;
    std::istringstream lines(result.output);
    for (ThreadBinding thread; lines >> thread.rank >> thread.core_count >> thread.first_core;) {
      threads.push_back(thread);
    }
    return threads;
  }

  std::string core_list;
  std::string error_output;
};

TEST_F(OpenMp, WorkersDivideTheCoresUnlessTheUserSetsTheThreadCount) {
  EXPECT_EQ(run_on_two_cores("", R"(--nodes 1 --replicas 1 -- "$1")").size(), 2);
  EXPECT_EQ(run_on_two_cores("", R"(--nodes 2 -- "$1")").size(), 2);
  EXPECT_EQ(run_on_two_cores("", R"(--nodes 2 -x OMP_NUM_THREADS=3 -- "$1")").size(), 6);
  EXPECT_EQ(error_output, "");
}

TEST_F(OpenMp, OtherLibrariesFollowTheThreadCountUnlessTheUserSetsTheirVariables) {
  const auto read_variables = [&](const std::string& variables) {
    run_on_two_cores(
        "-u NUMBA_NUM_THREADS -u RAYON_NUM_THREADS -u HDF5_USE_FILE_LOCKING " + variables,
        R"(--nodes 2 -- sh -c 'echo "[$NUMBA_NUM_THREADS $RAYON_NUM_THREADS )"
        R"($HDF5_USE_FILE_LOCKING]" >&2; exec "$0"' "$1")");
    return error_output;
  };
  EXPECT_THAT(read_variables(""), HasSubstr("[1 1 FALSE]"));
  EXPECT_THAT(read_variables("OMP_NUM_THREADS=3,2"), HasSubstr("[3 3 FALSE]"));
  EXPECT_THAT(read_variables("NUMBA_NUM_THREADS=4 HDF5_USE_FILE_LOCKING=TRUE"),
              HasSubstr("[4 1 TRUE]"));
}

TEST_F(OpenMp, WorkersThatOutnumberTheCoresGetOneThreadAndAWarning) {
  EXPECT_EQ(run_on_two_cores("", R"(--nodes 2 --workers 6 -- "$1")").size(), 6);
  if (::sysconf(_SC_NPROCESSORS_ONLN) > 2) {
    EXPECT_THAT(error_output, HasSubstr("3 workers, but may use only 2 of"));
  }
}

TEST_F(OpenMp, BoundWorkersGetDistinctCores) {
  for (const std::string layout : {"--nodes 2", "--nodes 1 --replicas 1 --workers 2"}) {
    const auto threads = run_on_two_cores("OMP_PROC_BIND=true", layout + R"( -- "$1")");
    ASSERT_EQ(threads.size(), 2) << layout;
    EXPECT_NE(threads[0].first_core, threads[1].first_core) << layout;
  }
}

TEST_F(OpenMp, RestoredRankKeepsItsThreadsAndMayUseItsWholeShare) {
  if (!TIDEMARK_TEST_HAS_RESTART) GTEST_SKIP() << "requires automatic restart";
  // The names make the nodes count as two hosts, each with both cores.
  const auto threads = run_on_two_cores(
      "OMP_PROC_BIND=true",
      fmt::format(R"(--hosts {},{} --ssh-command 'sh -c "eval \"\$6\"" ssh' )"
                  R"(--membership-directory members -- sh -c '"$0" kill; exit' "$1")",
                  get_private_host(0), get_private_host(1)));
  ASSERT_EQ(threads.size(), 4);
  for (const ThreadBinding& thread : threads)
    EXPECT_EQ(thread.core_count, thread.rank == 0 ? 2 : 1);
}

// A local rank is unique only among the running workers, so none exits before all have started.
TEST(WorkerEnvironment, WrapperSeesItsRankInsteadOfAnInheritedOne) {
  const TemporaryDirectory directory;
  const ProcessResult result = run_job({.node_count = 2,
                                        .worker_count = 4,
                                        .command = {"sh", "-c", R"sh(
         echo $TIDEMARK_RANK/$TIDEMARK_WORKER_COUNT/$TIDEMARK_LOCAL_RANK
         cd "$0" && touch $TIDEMARK_RANK
         until [ "$(ls | wc -l)" = 4 ]; do sleep 0.01; done)sh",
                                                    directory.get_scratch_path()},
                                        .environment = {"TIDEMARK_RANK=7"}});
  std::istringstream lines(result.output);
  EXPECT_EQ(std::set(std::istream_iterator<std::string>(lines), {}),
            (std::set<std::string>{"0/4/0", "1/4/1", "2/4/0", "3/4/1"}));
}

TEST(Singleton, ProgramRunsWithoutALauncherAndLeavesNothing) {
  const TemporaryDirectory directory;
  expect_silent_success(Process(directory, {kWorker, "wait_at_barrier"}).wait_for_exit());
  expect_no_leftovers(directory);
  const ProcessResult result =
      Process(directory, {kWorker, "exit_after_finalization", "0", "42"}).wait_for_exit();
  EXPECT_EQ(result.exit_status, 42) << result;
  expect_no_leftovers(directory);
}

TEST(Singleton, CopiesOfAProgramDoNotEachBecomeRank0) {
  const TemporaryDirectory directory;
  for (const ProcessResult& result :
       {Process(directory, {kWorker, "wait_at_barrier"}, {"SLURM_STEP_NUM_TASKS=4"})
            .wait_for_exit(),
        run_job({.command = {"env", "-i", kWorker, "wait_at_barrier"}})}) {
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.error_output, HasSubstr("`tidemark run"));
  }
}

}  // namespace
}  // namespace tidemark::test
