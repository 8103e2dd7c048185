// Enters the effects of the rank's system calls into local_file_table.h. Any thread may call these
// functions, also in a signal handler. For `is_recorded`, see store_local_file().
#pragma once

#include "restart/calls/call.h"

namespace tidemark {

// Precedes each live call and its records. It includes check_lost_file_access().
void prepare_local_call(const Call& call, bool is_recorded);
// Follows each live call, and precedes the record of its `result`.
void track_local_call(const Call& call, long result, bool is_recorded);
// Requires the loaded records.
void restore_local_outputs();

}  // namespace tidemark
