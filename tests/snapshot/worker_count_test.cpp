// The heap and Progress in jobs that resume with another number of workers.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "snapshot/directory.h"
#include "support/job.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

class WorkerCount : public testing::Test {
 protected:
  // Continues from the directory's snapshot, if it has one, until it has written another.
  void extend_job(unsigned worker_count, const std::vector<std::string>& command = {HEAP_WORKER}) {
    JobOptions options{2,
                       worker_count,
                       {"--snapshot-directory=" + directory_, "--snapshot-interval=0.01"},
                       command};
    if (!list_manifests(directory_).empty()) options.options.push_back("--resume=" + directory_);
    Job job(options);
    job.wait_for_output("wrote the snapshot");
    write_file(job.get_path() / "stop", "");
    const ProcessResult result = job.wait_for_exit();
    ASSERT_EQ(result.exit_status, 0) << result;
  }

  static ProcessResult resume_job(const std::string& directory, unsigned worker_count,
                                  const std::vector<std::string>& command = {HEAP_WORKER}) {
    Job job({2, worker_count, {"--resume=" + directory}, command});
    write_file(job.get_path() / "stop", "");
    return job.wait_for_exit();
  }

  TemporaryDirectory storage_;
  const std::string directory_ = storage_.get_path() / "snapshots";
};

TEST_F(WorkerCount, HeapAndProgressFollowEveryChange) {
  for (const unsigned worker_count : {4, 2, 7, 4, 4, 13}) {
    ASSERT_NO_FATAL_FAILURE(extend_job(worker_count)) << worker_count;
  }
}

TEST_F(WorkerCount, DifferentPositionsResumeOnlyWithTheSameCount) {
  extend_job(3, {HEAP_WORKER, "uneven"});
  const ProcessResult result = resume_job(directory_, 2, {HEAP_WORKER, "uneven"});
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.error_output, HasSubstr("resume with --workers 3"));
  EXPECT_EQ(resume_job(directory_, 3, {HEAP_WORKER, "uneven"}).exit_status, 0);
}

// Every release must resume from this fixture, which jobs of 2 and then 3 workers wrote. It fixes
// the layout of the heap and of positions. Never change it.
TEST_F(WorkerCount, StoredSnapshotOfVersionOneResumes) {
  const std::string fixture = FIXTURE_DIRECTORY "/version-1-heap";
  const uint64_t barrier = list_manifests(fixture).at(0).barrier_count;
  for (const unsigned worker_count : {3, 5}) {
    const ProcessResult result = resume_job(fixture, worker_count);
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_THAT(result.error_output, HasSubstr(fmt::format("started at barrier {}\n", barrier)));
  }
}

class StoredRelease : public WorkerCount, public testing::WithParamInterface<std::string> {};

// Each commit wrote two generations with 3 workers. Never change them.
TEST_P(StoredRelease, ResumesAndContinuesInItsDirectory) {
  const std::string fixture = FIXTURE_DIRECTORY "/release-" + GetParam() + "/heap";
  const uint64_t barrier = list_manifests(fixture).at(0).barrier_count;
  for (const unsigned worker_count : {3, 5}) {
    const ProcessResult result = resume_job(fixture, worker_count);
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_THAT(result.error_output, HasSubstr(fmt::format("started at barrier {}\n", barrier)));
  }
  std::filesystem::copy(fixture, directory_);
  for (const unsigned worker_count : {3, 4}) ASSERT_NO_FATAL_FAILURE(extend_job(worker_count));
  EXPECT_GT(list_manifests(directory_).back().barrier_count, barrier);
}

INSTANTIATE_TEST_SUITE_P(, StoredRelease, testing::Values("77f5cb6", "a05858c", "b9f3803"));

}  // namespace
}  // namespace tidemark::test
