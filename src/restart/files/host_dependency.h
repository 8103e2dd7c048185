// Collects the result of find_host_dependency(). Any thread may call these, also in a signal
// handler.
#pragma once

#include <string_view>

#include "restart/log/call.h"

namespace tidemark {

// Follows each successful call of the application, live or replayed.
void track_host_dependency(const Call& call);
// No log shows what a subprocess changes.
void add_subprocess_dependency();
// Whether `path`, which is relative to the descriptor `directory`, may be on this host's own disk.
bool may_be_host_local(int directory, std::string_view path);

}  // namespace tidemark
