// Logs the calls with which a program postpones or cancels its *watchdog*: an alarm without an
// interval that outlasts a replay. They need no commit checkpoint, unlike the call that first sets
// it.
#pragma once

#include <optional>

#include "restart/system/raw_system_call.h"

namespace tidemark {

// Requires a call of the application. Returns nothing, without executing it, for any other call.
std::optional<long> try_run_watchdog_call(int number, const SystemCallArguments& arguments);
// Follows a replay, which has repeated such calls later than the first process made them.
void restore_watchdog_deadline();

}  // namespace tidemark
