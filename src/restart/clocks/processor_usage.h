// getrusage() and times(), whose processor times continue across a restore.
#pragma once

#include "restart/log/call.h"
#include "restart/log/process_resource.h"

namespace tidemark {

// Records or replays one of these calls.
long run_usage_call(const Call& call);

ProcessResource& get_processor_usage_resource();

}  // namespace tidemark
