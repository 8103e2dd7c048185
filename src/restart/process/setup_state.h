// State outside the allow list that precedes the call filter, from the program or its wrapper.
#pragma once

#include "restart/system/raw_system_call.h"

namespace tidemark {

// Follows a successful prctl() or syscall() of the program before the filter.
void record_setup_call(long number, const SystemCallArguments& arguments);
// Compares the process's threads with a new child of `node_process_id`, as far as the kernel shows
// their state. It follows the filter's installation, and records a difference in
// `unrestorable_state`.
void inspect_setup_state(int node_process_id);

}  // namespace tidemark
