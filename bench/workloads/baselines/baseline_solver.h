// The flood workload on message passing, with or without checkpoints.
#pragma once

#include <string>

#include "workloads/baselines/communicator.h"
#include "workloads/flood_benchmark/workload.h"

namespace tidemark::bench {

struct BaselineOptions {
  std::string system = "halo";
  WorkloadOptions workload;
  // Only the system `tuned` uses these two.
  std::string checkpoint_directory;
  double mean_seconds_between_failures = 3600;
};

void add_baseline_options(CLI::App& parser, BaselineOptions& options);

// Throws std::invalid_argument if the system cannot run with these counts.
void check_placement(const BaselineOptions& options, int rank_count, int node_count);

// Runs one rank. Rank 0 prints the result as one JSON line, with counters for each node.
void run_baseline(const BaselineOptions& options, Communicator& communicator);

}  // namespace tidemark::bench
