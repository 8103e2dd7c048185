// getrusage() and times(), whose processor times continue across a restore.
#pragma once

#include "restart/log/call.h"

namespace tidemark {

// Records or replays one of these calls.
long run_usage_call(const Call& call);

void save_processor_usage();
void restore_processor_usage();

}  // namespace tidemark
