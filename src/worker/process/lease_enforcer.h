#pragma once

#include "channel/node_memory.h"

namespace tidemark {

// From now on, suspends the application's threads whenever its deadline is in the past; see
// membership::Lease. Kernel timers queue one signal per thread at the deadline, also while the
// process is stopped or frozen, so each thread enters the handler before its next instruction. The
// handler returns when the node has advanced it. `node_state` must outlive the process.
//
// Called once per process. Throws std::system_error.
void enforce_lease(SharedNodeState& node_state);

// Precedes anything that may change a file which a rollback would restore. From then on, the node's
// workers also need the lease of the undo journal, for which this waits. That holds for the images
// of this process too. Async-signal-safe.
void apply_journal_lease();

// Follows enforce_lease(). The thread sets the timers again before they expire, so that the signal
// does not interrupt the application while the lease is renewed. Throws std::system_error.
void start_lease_thread();

}  // namespace tidemark
