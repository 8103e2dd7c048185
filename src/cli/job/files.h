// The files and directories that the processes of a job share. All functions throw std::exception.
#pragma once

#include <string_view>

#include "common/files.h"
#include "common/identifiers.h"
#include "common/locked_directory.h"

namespace tidemark {

std::filesystem::path get_home_directory();
// For files that must outlast a job without a run directory, and a reboot. It may not exist yet.
std::filesystem::path get_state_directory();

// Returns RUN_DIRECTORY/node-I.EXTENSION.
std::filesystem::path get_node_file_path(const std::filesystem::path& run_directory, NodeId node,
                                         std::string_view extension);

// The directory in TMPDIR that a job's processes on one host share.
class ScratchDirectory : public LockedDirectory {
 public:
  explicit ScratchDirectory(const std::string& job_fingerprint);
};

// Returns the scratch directories of this user's jobs on this host, including killed jobs.
std::vector<std::filesystem::path> find_scratch_directories();

}  // namespace tidemark
