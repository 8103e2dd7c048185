// Checkpoints in files, at the interval that minimizes the expected run time, for a relaunched job.
#pragma once

#include <chrono>
#include <filesystem>

#include "workloads/baselines/communicator.h"

namespace tidemark::bench {

// Daly's estimate of the optimal time between two checkpoints. All values are in seconds.
double compute_checkpoint_interval(double checkpoint_seconds, double mean_seconds_between_failures);

// All ranks call each function together.
class FileCheckpoint {
 public:
  using Segments = std::vector<std::span<std::byte>>;

  FileCheckpoint(Communicator& communicator, const std::filesystem::path& directory,
                 double mean_seconds_between_failures);

  // Returns the step count of the newest checkpoint that all ranks have, or 0.
  int64_t select_checkpoint();
  // Reads that checkpoint. Throws if its size differs from that of `segments`.
  void read_checkpoint(const Segments& segments);
  // The first checkpoint of each launch follows a few steps, and measures both durations.
  bool is_checkpoint_due(int64_t step_count) const { return step_count >= next_step_count_; }
  void write_checkpoint(int64_t step_count, const Segments& segments);

 private:
  using Clock = std::chrono::steady_clock;

  std::filesystem::path get_path(int64_t step_count) const;

  Communicator& communicator_;
  const std::filesystem::path directory_;
  const double mean_seconds_between_failures_;
  int64_t saved_step_count_ = 0;
  int64_t next_step_count_ = 0;
  // When the steps after `saved_step_count_` began.
  Clock::time_point start_time_;
};

}  // namespace tidemark::bench
