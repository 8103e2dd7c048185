#pragma once

#include "restart/system/raw_system_call.h"

namespace tidemark {

// Returns whether a system call certainly changes nothing that outlives the process, and leaves the
// process with one thread and without a handler of asynchronous signals. It presumes the same of
// all earlier calls, so that no descriptor is writable or a pipe, apart from the standard streams.
// `call_kernel_function` makes the calls that examine a path. Async-signal-safe.
bool is_free_of_effects(long number, const SystemCallArguments& arguments,
                        long (*call_kernel_function)(long, const SystemCallArguments&));

}  // namespace tidemark
