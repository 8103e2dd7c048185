// The benchmark's workload: its options, its model and its result line.
#pragma once

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <string>

#include "flood/kernel/partition.h"
#include "flood/kernel/seeded_terrain.h"
#include "flood/kernel/summary.h"

namespace tidemark::bench {

struct WorkloadOptions {
  uint64_t size_bytes = uint64_t{512} << 20;
  std::string wet_percent = "60";  // Or "random".
  flood::Layout layout = flood::Layout::kRows;
  std::string scheme = "buffered";
  bool has_global_counter = false;
  int64_t field_interval = flood::Model().field_interval;
  int64_t timed_step_count = 100;  // One period of the `periodic` baseline.
  int64_t warmup_step_count = 12;
  int work_factor = 1;
  int thread_count = 1;
  uint64_t seed = 1;
};

void add_workload_options(CLI::App& parser, WorkloadOptions& options);

class Workload {
 public:
  explicit Workload(const WorkloadOptions& options);
  Workload(const Workload&) = delete;
  Workload& operator=(const Workload&) = delete;

  const flood::Model& get_model() const { return model_; }
  const flood::Schedule& get_schedule() const { return schedule_; }

  // The final read is taken to end with this call.
  nlohmann::ordered_json describe_result(const std::string& system,
                                         const flood::RunResult& result) const;

 private:
  flood::SeededTerrain terrain_;
  flood::Model model_;
  flood::Schedule schedule_;
};

}  // namespace tidemark::bench
