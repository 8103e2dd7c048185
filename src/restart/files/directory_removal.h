// NFS keeps a removed file in its directory, under a hidden name, while a process of this host has
// it open. A node that opens the job's files for a snapshot must not make rmdir() fail that way.
#pragma once

#include "restart/log/call.h"

namespace tidemark {

// Executes `call`. If only hidden names keep it from removing a directory, it repeats the call
// while a node holds its shared flock() on the directory of the undo journal. Async-signal-safe.
long execute_despite_file_readers(const Call& call);

}  // namespace tidemark
