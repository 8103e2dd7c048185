#include "workloads/baselines/file_checkpoint.h"

#include <fmt/format.h>

#include <cmath>
#include <fstream>

#include "common/files.h"
#include "workloads/baselines/collectives.h"

namespace tidemark::bench {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kCalibrationStepCount = 10;

}  // namespace

double compute_checkpoint_interval(double checkpoint_seconds,
                                   double mean_seconds_between_failures) {
  const double ratio = checkpoint_seconds / (2 * mean_seconds_between_failures);
  if (ratio >= 1) return mean_seconds_between_failures;
  return 2 * mean_seconds_between_failures * std::sqrt(ratio) *
             (1 + std::sqrt(ratio) / 3 + ratio / 9) -
         checkpoint_seconds;
}

FileCheckpoint::FileCheckpoint(Communicator& communicator, const fs::path& directory,
                               double mean_seconds_between_failures)
    : communicator_(communicator),
      directory_(directory / fmt::format("rank-{}", communicator.get_rank())),
      mean_seconds_between_failures_(mean_seconds_between_failures) {
  create_durable_directories(directory_);
}

fs::path FileCheckpoint::get_path(int64_t step_count) const {
  return directory_ / fmt::format("{}.checkpoint", step_count);
}

// A rank removes a checkpoint only once all have the next, so all have the oldest of their newest.
int64_t FileCheckpoint::select_checkpoint() {
  uint64_t step_count = 0;
  for (const fs::path& path : fs::directory_iterator(directory_)) {
    if (path.extension() == ".checkpoint")
      step_count = std::max<uint64_t>(step_count, std::stoull(path.stem()));
  }
  reduce_minima(communicator_, {&step_count, 1});
  saved_step_count_ = static_cast<int64_t>(step_count);
  // A later launch could otherwise select a checkpoint that only some ranks have.
  for (const fs::path& path : fs::directory_iterator(directory_)) {
    if (path != get_path(saved_step_count_)) fs::remove(path);
  }
  next_step_count_ = saved_step_count_ + kCalibrationStepCount;
  start_time_ = Clock::now();
  return saved_step_count_;
}

void FileCheckpoint::read_checkpoint(const Segments& segments) {
  const fs::path path = get_path(saved_step_count_);
  std::ifstream file(path, std::ios::binary);
  for (const std::span<std::byte> segment : segments)
    file.read(reinterpret_cast<char*>(segment.data()), std::ssize(segment));
  if (!file || file.peek() != EOF)
    throw std::runtime_error(path.string() + " is missing, or is that of another workload");
  start_time_ = Clock::now();
}

void FileCheckpoint::write_checkpoint(int64_t step_count, const Segments& segments) {
  const Clock::time_point write_time = Clock::now();
  const fs::path path = get_path(step_count);
  publish_file(path,
               [&](int descriptor) {
                 for (const auto segment : segments) write_bytes(descriptor, segment, path);
               },
               {.is_durable = true, .temporary_path = directory_ / "incomplete"});
  wait_barrier(communicator_);
  fs::remove(get_path(saved_step_count_));
  using Seconds = std::chrono::duration<double>;
  const double step_seconds = Seconds(write_time - start_time_).count() /
                              static_cast<double>(step_count - saved_step_count_);
  start_time_ = Clock::now();
  const double interval_seconds = compute_checkpoint_interval(
      Seconds(start_time_ - write_time).count(), mean_seconds_between_failures_);
  // Every rank follows the estimate of rank 0.
  uint64_t interval_step_count = UINT64_MAX;
  if (communicator_.get_rank() == 0)
    interval_step_count = std::llround(std::clamp(interval_seconds / step_seconds, 1.0, 1e15));
  reduce_minima(communicator_, {&interval_step_count, 1});
  saved_step_count_ = step_count;
  next_step_count_ = step_count + static_cast<int64_t>(interval_step_count);
}

}  // namespace tidemark::bench
