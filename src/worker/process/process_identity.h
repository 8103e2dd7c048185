// Distinguishes the worker's process from its children, which inherit its variables.
#pragma once

#include "restart/system/raw_system_call.h"

namespace tidemark {

// The kernel's identifier. After a restore, getpid() returns another one to the application.
inline int worker_process_id = 0;

// Call it before is_worker_process(), and again in a restored process.
inline void record_process_identity() { worker_process_id = get_real_process_id(); }

// Async-signal-safe.
inline bool is_worker_process() { return get_real_process_id() == worker_process_id; }

}  // namespace tidemark
