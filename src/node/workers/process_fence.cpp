#include "node/workers/process_fence.h"

#include <algorithm>
#include <csignal>
#include <utility>

#include "common/subprocess.h"

namespace tidemark {

ProcessFence::~ProcessFence() {
  // The end of a tracer continues its tracees.
  for (const pid_t process_id : tracee_ids_) ::kill(process_id, SIGKILL);
  for (const pid_t process_id : stopped_ids_) ::kill(process_id, SIGKILL);
}

void ProcessFence::stop_processes(std::vector<pid_t> root_ids) {
  if (are_all_stopped_) return;
  const size_t previous_count = stopped_ids_.size();
  const StoppedProcesses processes = stop_process_trees(std::move(root_ids));
  stopped_ids_.insert(processes.signaled_ids.begin(), processes.signaled_ids.end());
  tracee_ids_.insert(processes.tracee_ids.begin(), processes.tracee_ids.end());
  // A tracee runs again if its tracer continues it before that stops, or is killed.
  const auto has_got_signal = [this](pid_t process_id) {
    return stopped_ids_.contains(process_id);
  };
  are_all_stopped_ = stopped_ids_.size() == previous_count && previous_count != 0 &&
                     std::ranges::all_of(processes.tracee_ids, has_got_signal);
}

void ProcessFence::resume_processes() {
  for (const pid_t process_id : std::exchange(stopped_ids_, {})) ::kill(process_id, SIGCONT);
  tracee_ids_.clear();
  are_all_stopped_ = false;
}

}  // namespace tidemark
