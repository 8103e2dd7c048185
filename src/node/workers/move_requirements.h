// Collects and checks what a rank needs on the node to which it moves.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <optional>

#include "common/memory_budget.h"
#include "protocol/types/move_requirements.h"

namespace tidemark {

// The files that the process has mapped as code.
std::vector<std::string> list_code_paths(pid_t process_id);
std::vector<std::string> select_regular_files(std::vector<std::string> paths);
// Identifies the nearest existing directory above `path`, and the host on which it is local.
std::string identify_parent_directory(std::filesystem::path path);
// Returns one of `paths` that has been changed, replaced or removed since `time`.
std::optional<std::string> find_changed_file(const std::vector<std::string>& paths,
                                             std::chrono::system_clock::time_point time);

// Returns why this node cannot take the rank, or an empty string. It starts `program` for a rank,
// and has `available_bytes` for the `load` that follows all moves.
std::string find_unmet_requirement(const MoveRequirements& requirements, const std::string& program,
                                   uint64_t available_bytes, const ShardLoad& load);

}  // namespace tidemark
