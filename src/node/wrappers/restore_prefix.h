// The command that executes the restore stub in a program's container; see --restore-prefix.
#pragma once

#include <string>
#include <vector>

#include "node/wrappers/command_processes.h"

namespace tidemark {

// Returns the words of `option_text`, which spaces separate outside double quotes. No shell
// interprets them. For an empty text, returns the words of `apptainer exec` or `singularity exec`
// up to the image, if `command` begins with them and has only options without private state.
std::vector<std::string> resolve_restore_prefix(const std::string& option_text,
                                                const std::vector<std::string>& command);

// Returns whether `process` belongs to the container runtime that `prefix` starts again.
bool is_runtime_process(const ProcessInfo& process, const std::vector<std::string>& prefix);

}  // namespace tidemark
