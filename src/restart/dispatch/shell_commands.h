// Logs system() as an output, so that a replay returns its status and skips the command. That
// requires a command that has ended, and has used no descriptor of the process. Any other command
// ends the protection, like other subprocesses.
#pragma once

#include "restart/log/call.h"

namespace tidemark {

// Requires `log_state.options`.
void redirect_system_function();
// Whether the calling thread is inside a system() that is being logged.
bool is_in_shell_command();

}  // namespace tidemark
