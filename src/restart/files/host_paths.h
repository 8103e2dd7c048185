// Classifies the paths that a rank uses after a change of its host. It tracks no earlier call. Any
// thread may call these functions, also in a signal handler.
#pragma once

#include "restart/log/call.h"

namespace tidemark {

// For the rank's first process.
void record_first_host();
// Precedes each live call. It reports an unverified result if this is not the rank's first host,
// and the call uses a host-local path outside the installation and the scratch directory.
void check_host_path(const Call& call);
// Likewise for the creation of a process, whose calls are not trapped.
void check_host_subprocess();

}  // namespace tidemark
