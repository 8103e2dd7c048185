// The rank's private directory, which TIDEMARK_SCRATCH_DIRECTORY names. It is process state: images
// contain its tree, a restore rebuilds it, and a replay repeats each call that changes it.
#pragma once

#include <optional>
#include <string>

#include "restart/descriptors/scratch_root.h"
#include "restart/log/call.h"

namespace tidemark {

// For the rank's first process.
void record_scratch_directory();
// Whether the path or the descriptor of `call` is in the directory.
bool is_scratch_call(const Call& call);

// Returns why the tree cannot be saved.
std::optional<std::string> save_scratch_directory();
// Frees the saved tree, once the image has it.
void discard_saved_scratch_directory();
// Fails the replay unless it can replace the directory's contents with the saved tree.
void restore_scratch_directory();
// The result changes with any path, mode or contents in the directory.
uint64_t hash_scratch_directory();

}  // namespace tidemark
