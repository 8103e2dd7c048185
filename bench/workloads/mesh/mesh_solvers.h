// The mesh workload on each system. Rank 0 prints one JSON line.
#pragma once

#include <cstdint>
#include <string>

#include "workloads/baselines/communicator.h"

namespace tidemark::bench {

struct MeshOptions {
  std::string system = "compact";
  uint64_t size_bytes = uint64_t{512} << 20;
  int64_t timed_step_count = 100;
  int64_t warmup_step_count = 12;
  uint64_t seed = 1;
};

void solve_mesh_serially(const MeshOptions& options);
void solve_mesh_with_messages(const MeshOptions& options, Communicator& communicator);
// For the systems "tidemark", "tiled" and "compact". The program has no restart code.
void solve_mesh_on_shared_memory(const MeshOptions& options);

}  // namespace tidemark::bench
