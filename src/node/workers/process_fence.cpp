#include "node/workers/process_fence.h"

#include <csignal>
#include <utility>

#include "common/subprocess.h"

namespace tidemark {

ProcessFence::~ProcessFence() {
  for (const pid_t process_id : stopped_ids_) ::kill(process_id, SIGKILL);
}

void ProcessFence::stop_processes(std::vector<pid_t> root_ids) {
  if (are_all_stopped_) return;
  const std::vector<pid_t> process_ids = stop_process_trees(std::move(root_ids));
  // A process under the library's tracer never counts as stopped, so it is returned again.
  const size_t previous_count = stopped_ids_.size();
  stopped_ids_.insert(process_ids.begin(), process_ids.end());
  are_all_stopped_ = stopped_ids_.size() == previous_count && previous_count != 0;
}

void ProcessFence::resume_processes() {
  for (const pid_t process_id : std::exchange(stopped_ids_, {})) ::kill(process_id, SIGCONT);
  are_all_stopped_ = false;
}

}  // namespace tidemark
