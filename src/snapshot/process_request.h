// What a resume asks of the node's part that continues processes.
#pragma once

#include <functional>

#include "snapshot/format.h"

namespace tidemark {

// A generation on the hosts' own disks needs the last four, in this order.
enum class ProcessStage : uint8_t {
  // Everything, for a shared directory.
  all,
  // A part of that on each node: restores the images of its ranks on trial.
  trial,
  // Compares the build, the command and the options.
  job,
  // Plans the rollback of this node's journal, and changes nothing.
  plan,
  // Rolls back this node's journal, and compares its host's own files with their states.
  own_disk,
  // Compares the files on shared file systems with the states that this node's disk has.
  shared_files,
};

// A generation with images whose parts are intact.
struct ProcessRequest {
  std::string manifest_name;
  Manifest manifest;
  // As in ResumePlan.
  uint64_t newest_checksum = 0;
  // No worker of this job has started.
  bool needs_rollback = false;
  ProcessStage stage = ProcessStage::all;
  // Another disk, present or not, may have records of the files in this node's journal.
  bool has_other_journals = false;
  // For ProcessStage::trial: the paths that the rollback will restore.
  std::vector<std::string> restored_paths;
  // For ProcessStage::all: runs that stage on every member. `on_finished` gets an error, or "".
  std::function<void(std::vector<std::string> restored_paths,
                     std::function<void(const std::string& error)> on_finished)>
      request_trials;
};

// The first member that is not empty decides.
struct ProcessOutcome {
  // The job must end.
  std::string error;
  // The previous generation may be intact.
  std::string damage;
  // As in ResumePlan.
  std::string unverified_reason;
  // For `damage`: the file that no member has, if that is the cause.
  std::string absent_file_name;

  bool is_failure() const { return !error.empty() || !damage.empty(); }
};

using ProcessHandler = std::function<void(ProcessOutcome)>;
// It never calls back synchronously, nor after the end of the epoch.
using ProcessPreparer = std::function<void(const ProcessRequest&, ProcessHandler)>;

}  // namespace tidemark
