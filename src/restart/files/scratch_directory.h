// The rank's private directory, which TIDEMARK_SCRATCH_DIRECTORY names. It is process state: images
// contain its tree, a restore rebuilds it, and a replay repeats each call that changes it.
#pragma once

#include <optional>
#include <string>

#include "restart/descriptors/scratch_root.h"
#include "restart/log/call.h"
#include "restart/log/process_resource.h"

namespace tidemark {

// For the rank's first process.
void record_scratch_directory();
// Whether the path or the descriptor of `call` is in the directory.
bool is_scratch_call(const Call& call);

// The result changes with any path, mode or contents in the directory.
uint64_t hash_scratch_directory();

// Its restore replaces the directory's contents with the saved tree.
ProcessResource& get_scratch_resource();

}  // namespace tidemark
