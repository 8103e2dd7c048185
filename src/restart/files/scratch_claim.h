// Keeps the ranks of two jobs that descend from one snapshot out of each other's TMPDIR.
#pragma once

#include <string>

namespace tidemark {

// Returns whether `path` is a directory of this user, which it creates with its ancestors.
bool create_own_directory(const std::string& path);

// Records the present job as the owner of `parent`, the directory of the ranks' private ones,
// unless that has an owner. The rank's node has locked it.
void record_scratch_owner(const std::string& parent);

// For a restored process. Creates `parent`, and locks it until the process ends, so that no job
// removes it; see common/locked_directory.h. Returns false if it cannot be created. Fails the
// replay if another job uses it.
bool claim_scratch_parent(const std::string& parent);

}  // namespace tidemark
