// Logs system() as an output, so that a replay returns its status and skips the command. That
// requires a command that has ended, and has used no descriptor of the process. Any other command
// stops the log, like other subprocesses; see stop_log_for_subprocess().
#pragma once

#include "restart/log/call.h"

namespace tidemark {

// Requires `log_state.options`.
void redirect_system_function();
// For a successor whose log ends before or inside a subprocess.
void report_repeated_subprocess();
// Whether the calling thread is inside a system() that is being logged.
bool is_in_shell_command();

}  // namespace tidemark
