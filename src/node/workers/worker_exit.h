#pragma once

#include <string>

#include "common/identifiers.h"

namespace tidemark {

// The meaning for the job of the end of a worker's process.
struct WorkerExit {
  enum class Kind : uint8_t {
    succeeded,
    // SIGKILL or SIGTERM ended the program. That is a fault of the machine, not of the program.
    killed,
    // The program reported an error or crashed, which ends the job.
    failed,
  };

  Kind kind = Kind::succeeded;
  // For Kind::failed, these are the job's exit status and its reason.
  int exit_status = 0;
  std::string reason;
};

// Returns "exited with status N" or "was killed by signal N (NAME)".
std::string describe_wait_status(int wait_status);

// Whether one of get_signals_blocked_for_restore() has ended the process or its wrapped program.
bool has_ended_by_blockable_signal(int wait_status);

// `wait_status` is from waitpid() for the node's child. `has_wrapped_program_vanished` means that
// the child is a wrapper, and that the program under it ended without an exit notice.
WorkerExit classify_worker_exit(Rank rank, int wait_status, bool has_wrapped_program_vanished);

}  // namespace tidemark
