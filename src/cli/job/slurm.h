// The layout of a job, from the variables that srun gives each task.
#pragma once

#include <functional>
#include <optional>

#include "cli/job/hosts.h"

namespace tidemark {

// Each task of the step is one node.
struct SlurmStep {
  HostList hosts;
  uint32_t node_index = 0;
  // The ID differs between steps, and between the runs of a requeued job.
  std::string job_id;
  // The port differs between jobs with similar IDs, so that they can share hosts.
  uint16_t first_port = 0;
  // The leaf switch or the block of this task's machine, or empty without a topology.
  std::string domain_name;
};

// Returns null for a variable that is not set.
using VariableReader = std::function<const char*(const char* name)>;

// Returns nothing outside a task of srun. Throws std::invalid_argument.
std::optional<SlurmStep> read_slurm_step(const VariableReader& read_variable);

bool is_slurm_task(const VariableReader& read_variable);

// Returns the cores of this task of srun, or 0 if they are unknown. Throws std::invalid_argument.
uint32_t read_slurm_core_count(const VariableReader& read_variable);

// Expands a list such as "a[01-03,7],rack[1-2]n[1-4]". Throws std::invalid_argument.
std::vector<std::string> expand_slurm_hosts(const std::string& text);

}  // namespace tidemark
