// Shows which nodes of a job use one run directory. A node writes its process's random token there
// before it joins, and the other members know that token from its incarnation. No file of an
// earlier job has it.
#pragma once

#include <filesystem>

#include "common/identifiers.h"

namespace tidemark {

// Returns a new random incarnation with this process's token. It is not 0.
uint64_t generate_incarnation();
// Logs a warning after an error.
void write_process_token(const std::filesystem::path& run_directory, NodeId node);
// Returns whether the node's process with `incarnation` has written its token to this directory.
bool has_process_token(const std::filesystem::path& run_directory, NodeId node,
                       uint64_t incarnation);

}  // namespace tidemark
