// The kernel's /proc/self/exe names the restore stub in a process that was restored without its
// wrapper. Only a privileged process could change that link, so its uses are translated.
#pragma once

#include <optional>

#include "restart/system/raw_system_call.h"

namespace tidemark {

// If the argument at `path_index` is the process's link `exe`, executes the call as if that named
// the first process's executable. Otherwise returns nothing. Async-signal-safe.
std::optional<long> execute_on_executable_link(long number, SystemCallArguments arguments,
                                               size_t path_index);

}  // namespace tidemark
