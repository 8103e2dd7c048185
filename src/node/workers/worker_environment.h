// What a worker's process is told about its rank and its share of the host.
#pragma once

#include "channel/worker_settings.h"
#include "common/subprocess.h"
#include "node/options/node_options.h"
#include "protocol/types/replay_host.h"

namespace tidemark {

// This node's share of its host.
struct HostShare {
  uint32_t workers_per_node = 1;
  uint32_t cores_per_node = 0;
  uint32_t cores_per_worker = 0;
  // These two count the nodes that divide this node's affinity mask among them.
  uint32_t node_count = 1;
  uint32_t node_index = 0;
};

// Returns the number of cores in this process's affinity mask.
uint32_t count_usable_cores();

HostShare compute_host_share(const NodeOptions& options);

unsigned count_background_threads(const HostShare& share);

// Returns the cores that NodeOptions::polling_policy keeps from halting.
std::vector<int> list_polled_cores(const NodeOptions& options);

bool has_other_hosts(const NodeOptions& options);

WorkerSettings build_worker_settings(const NodeOptions& options, Rank rank);

// Adds the variables that name the rank and its private TMPDIR, which it creates, and limits OpenMP
// to the share of the cores that the rank's first start had. `slot_index` is unique among the
// node's running workers.
void add_worker_environment(SubprocessOptions& process, const NodeOptions& options, Rank rank,
                            uint32_t slot_index, const WorkerStart& start);
// In a job on several hosts, lets the worker find the files that other processes of its command
// write on this host's disk. It may put another program before the command.
void add_output_trace(SubprocessOptions& process, const NodeOptions& options,
                      const WorkerStart& start);

}  // namespace tidemark
