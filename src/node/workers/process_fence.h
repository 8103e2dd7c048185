#pragma once

#include <sys/types.h>

#include <set>
#include <vector>

namespace tidemark {

// Stops the workers' process trees while the node has no lease. A worker's own timers (see
// enforce_lease()) reach neither its children, nor its wrapper, nor threads that block their
// signal.
class ProcessFence {
 public:
  ProcessFence() = default;
  ProcessFence(const ProcessFence&) = delete;
  ProcessFence& operator=(const ProcessFence&) = delete;
  // Kills the processes that are still stopped.
  ~ProcessFence();

  // Call it at each tick, because a process may fork before it stops.
  void stop_processes(std::vector<pid_t> root_ids);
  void resume_processes();

 private:
  std::set<pid_t> stopped_ids_;
  // See StoppedProcesses.
  std::set<pid_t> tracee_ids_;
  bool are_all_stopped_ = false;
};

}  // namespace tidemark
