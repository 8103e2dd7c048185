// Saves and restores the offsets of files and directories.
#pragma once

#include "restart/log/call.h"

namespace tidemark {

// See DescriptorState::has_invalid_offset.
constexpr int64_t kInvalidDirectoryOffset = INT64_MIN + 1;

// Returns the argument for restore_offset(). A directory's offset is valid only in its own file
// system, so the end of a host-local directory has a special value.
int64_t read_offset(int descriptor);
void restore_offset(int descriptor, int64_t offset);

}  // namespace tidemark
