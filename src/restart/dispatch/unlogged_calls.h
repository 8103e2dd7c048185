// Applies the allow list to the application's calls that the log does not record.
#pragma once

#include "restart/log/call.h"

namespace tidemark {

// For a call without a CallDescription.
long run_unlogged_call(int number, const SystemCallArguments& arguments);
// For Treatment::unreplayable.
long run_unreplayable_call(const Call& call);
// Precedes clone() with CLONE_THREAD.
void check_thread_flags(long flags);

}  // namespace tidemark
