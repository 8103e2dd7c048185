// Snapshots on hosts that share no directory. Each node has its own `disk-I`.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <list>

#include "snapshot/directory.h"
#include "support/job.h"

namespace tidemark::test {
namespace {

namespace fs = std::filesystem;
using Arguments = std::vector<std::string>;
using testing::HasSubstr;
using testing::Not;

constexpr auto kMergeOptions = fs::copy_options::recursive | fs::copy_options::skip_existing;
// Two generations, each with its manifest, the disk's own part and the copy of another.
constexpr size_t kFilesPerDisk = 6;

class LocalDisks : public testing::Test {
 protected:
  fs::path get_disk(unsigned index) const {
    return directory_.get_path() / fmt::format("disk-{}", index);
  }

  // Node i uses the disk `disk_indexes[i]`. Only the first `started_count` nodes start.
  void start_job(const std::vector<unsigned>& disk_indexes, unsigned worker_count,
                 const Arguments& options, size_t started_count = SIZE_MAX) {
    nodes_.clear();
    fs::remove(directory_.get_path() / "stop");
    // An address that no concurrent test uses.
    const unsigned suffix = static_cast<unsigned>(::getpid()) * 4;
    const Arguments hosts(disk_indexes.size(), fmt::format("127.{}.{}.{}", suffix >> 16,
                                                           (suffix >> 8) % 256, suffix % 256));
    ++job_count_;
    for (size_t node = 0; node < std::min(disk_indexes.size(), started_count); ++node) {
      Arguments words = {get_tidemark_executable(),
                         "node",
                         fmt::format("--hosts={}", fmt::join(hosts, ",")),
                         fmt::format("--node-index={}", node),
                         fmt::format("--workers={}", worker_count),
                         fmt::format("--job-id={}", job_count_)};
      for (const std::string& option : options) {
        words.push_back(option.ends_with('=') ? option + get_disk(disk_indexes[node]).string()
                                              : option);
      }
      words.insert(words.end(), {"--", WORKER_PROGRAM});
      nodes_.emplace_back(directory_, words);
    }
  }

  // Returns the error output of all nodes.
  std::string stop_job(int expected_status) {
    write_file(directory_.get_path() / "stop", "");
    std::string output;
    for (Process& node : nodes_) {
      const ProcessResult result = node.wait_for_exit();
      EXPECT_EQ(result.exit_status, expected_status) << result;
      output += result.error_output;
    }
    return output;
  }

  std::string resume_job(const std::vector<unsigned>& disk_indexes, int expected_status = 0) {
    start_job(disk_indexes, 5, {"--resume="});
    return stop_job(expected_status);
  }

  uint64_t get_newest_barrier(unsigned disk_index) const {
    const std::vector<SnapshotFileName> manifests = list_manifests(get_disk(disk_index));
    return manifests.empty() ? 0 : manifests.front().barrier_count;
  }

  size_t count_files(unsigned disk_index) const {
    return std::distance(fs::directory_iterator(get_disk(disk_index)), {});
  }

  // Returns the barrier once all three disks have the manifest, and the snapshot is confirmed.
  uint64_t take_snapshot() {
    const uint64_t previous_barrier = get_newest_barrier(0);
    nodes_.front().send_signal(SIGUSR1);
    for (unsigned disk = 0; disk < 3; ++disk) {
      nodes_.front().wait_for_condition([&] { return get_newest_barrier(disk) > previous_barrier; },
                                        "a new manifest");
    }
    nodes_.front().wait_for_output(fmt::format("barrier-{}-", get_newest_barrier(0)));
    return get_newest_barrier(0);
  }

  // Leaves the job running, with two generations in which every page has been written.
  void write_generations() {
    start_job({0, 1, 2}, 4, {"--snapshot-directory="});
    wait_until(
        [&] {
          return std::ranges::any_of(nodes_, [](const Process& node) {
            return node.read_error_output().find("started at") != std::string::npos;
          });
        },
        "the start of the job");
    while (take_snapshot() < 20) continue;
    previous_barrier_ = take_snapshot();
    newest_barrier_ = take_snapshot();
  }

  fs::path find_file(unsigned disk_index, uint64_t barrier, SnapshotFileKind kind) const {
    for (const auto& entry : fs::directory_iterator(get_disk(disk_index))) {
      const SnapshotFileName name = parse_file_name(entry.path().filename()).value();
      if (name.barrier_count == barrier && name.kind == kind) return entry.path();
    }
    throw std::runtime_error(fmt::format("disk {} has no file of barrier {}", disk_index, barrier));
  }

  // Returns the paths of both copies of one part, which the disks `disk_index` and the next have.
  std::vector<fs::path> find_part_copies(unsigned disk_index, uint64_t barrier) const {
    const fs::path next_disk = get_disk((disk_index + 1) % 3);
    for (const SnapshotFileName& name : list_files(get_disk(disk_index))) {
      const std::string file_name = format_file_name(name);
      if (name.barrier_count == barrier && name.kind == SnapshotFileKind::part &&
          fs::exists(next_disk / file_name)) {
        return {get_disk(disk_index) / file_name, next_disk / file_name};
      }
    }
    throw std::runtime_error(fmt::format("disk {} has no copied part of {}", disk_index, barrier));
  }

  static auto starts_at(uint64_t barrier) {
    return HasSubstr(fmt::format("started at barrier {}\n", barrier));
  }

  TemporaryDirectory directory_;
  std::list<Process> nodes_;
  unsigned job_count_ = 0;
  uint64_t previous_barrier_ = 0;
  uint64_t newest_barrier_ = 0;
};

TEST_F(LocalDisks, ResumesInAnyOrderAndWithEmptyDisks) {
  write_generations();
  EXPECT_THAT(stop_job(0), HasSubstr("2 of its 3 parts are on the disks of other hosts"));
  for (unsigned disk = 0; disk < 3; ++disk) EXPECT_EQ(count_files(disk), kFilesPerDisk);
  EXPECT_THAT(resume_job({2, 0, 1}), starts_at(newest_barrier_));
  EXPECT_THAT(resume_job({7, 1, 2, 0, 8}), starts_at(newest_barrier_));
}

TEST_F(LocalDisks, OneCopyOfTheManifestSuffices) {
  write_generations();
  stop_job(0);
  fs::remove(find_file(0, newest_barrier_, SnapshotFileKind::manifest));
  write_file(find_file(1, newest_barrier_, SnapshotFileKind::manifest), "damaged");
  EXPECT_THAT(resume_job({0, 1, 2}), starts_at(newest_barrier_));
}

TEST_F(LocalDisks, DamagedPartGivesPreviousGenerationAndMissingDiskRefusal) {
  write_generations();
  stop_job(0);
  for (const fs::path& path : find_part_copies(2, newest_barrier_)) fs::resize_file(path, 5000);
  EXPECT_THAT(resume_job({0, 1, 2}),
              testing::AllOf(starts_at(previous_barrier_), HasSubstr("has 5000 bytes")));
  EXPECT_THAT(resume_job({0, 7}, 1),
              testing::AllOf(HasSubstr("is missing on all hosts"), Not(HasSubstr("started at"))));
}

TEST_F(LocalDisks, AnyDiskOrCopyMayBeLost) {
  write_generations();
  stop_job(0);
  for (unsigned disk = 0; disk < 3; ++disk)
    EXPECT_THAT(resume_job({disk, (disk + 1) % 3}), starts_at(newest_barrier_));
  fs::resize_file(find_part_copies(0, newest_barrier_).front(), 5000);
  fs::resize_file(find_part_copies(1, newest_barrier_).back(), 5000);
  EXPECT_THAT(resume_job({0, 1, 2}), starts_at(newest_barrier_));
}

TEST_F(LocalDisks, CopiedFilesResumeOnFewerHosts) {
  write_generations();
  stop_job(0);
  fs::copy(get_disk(0), get_disk(2), kMergeOptions);
  EXPECT_THAT(resume_job({7, 2}), starts_at(newest_barrier_));
  fs::copy(get_disk(1), get_disk(2), kMergeOptions);
  EXPECT_EQ(open_newest_generation(get_disk(2)).get_manifest().header.barrier_count,
            newest_barrier_);
}

TEST_F(LocalDisks, DisksOfTwoJobsAreRefused) {
  write_generations();
  stop_job(0);
  start_job({3, 4}, 2, {"--snapshot-directory=", "--snapshot-interval=0.05"});
  nodes_.front().wait_for_output("wrote the snapshot");
  stop_job(0);
  EXPECT_THAT(
      resume_job({0, 1, 2, 3, 4}, 1),
      testing::AllOf(HasSubstr("are snapshots of different jobs"), Not(HasSubstr("started at"))));
  fs::copy(get_disk(3), get_disk(4), kMergeOptions);
  fs::copy(get_disk(0), get_disk(4), kMergeOptions);
  EXPECT_THAT([&] { open_newest_generation(get_disk(4)); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("different jobs")));
}

TEST_F(LocalDisks, AbsentNodeCausesRefusalInsteadOfPreviousGeneration) {
  write_generations();
  stop_job(0);
  fs::remove(find_part_copies(2, newest_barrier_).back());
  start_job({0, 1, 2}, 4, {"--resume=", "--spares=1", "--start-timeout=8"}, 2);
  EXPECT_THAT(stop_job(1), testing::AllOf(HasSubstr("an absent node (2); start all nodes"),
                                          Not(HasSubstr("started at"))));
}

TEST_F(LocalDisks, DamagedGenerationDoesNotDisplaceIntactOne) {
  write_generations();
  const uint64_t intact_barrier = take_snapshot();
  for (const fs::path& path : find_part_copies(2, take_snapshot())) fs::resize_file(path, 5000);
  const uint64_t last_barrier = take_snapshot();
  wait_until([&] { return count_files(0) + count_files(1) + count_files(2) == 3 * kFilesPerDisk; },
             "the removal of one generation");
  stop_job(0);
  for (const fs::path& path : find_part_copies(1, last_barrier)) fs::remove(path);
  EXPECT_THAT(resume_job({0, 1, 2}), starts_at(intact_barrier));
}

TEST_F(LocalDisks, FailedWriteRemovesThePartsOfAllHosts) {
  write_generations();
  const rlimit limit{20'000, RLIM_INFINITY};
  ASSERT_EQ(::prlimit(nodes_.back().get_process_id(), RLIMIT_FSIZE, &limit, nullptr), 0);
  nodes_.front().send_signal(SIGUSR1);
  nodes_.front().wait_for_output("FAILED, and the job continues: node 2");
  wait_until([&] { return count_files(0) + count_files(1) + count_files(2) == 3 * kFilesPerDisk; },
             "the removal of the parts");
  stop_job(0);
  EXPECT_THAT(resume_job({0, 1, 2}), starts_at(newest_barrier_));
}

}  // namespace
}  // namespace tidemark::test
