// The files and directories that the processes of a job share. All functions throw std::exception.
#pragma once

#include <optional>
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

// The directories in TMPDIR that a job's processes on one host share.
class ScratchDirectory {
 public:
  explicit ScratchDirectory(const std::string& job_fingerprint);

  // For the nodes' own files.
  const std::filesystem::path& get_path() const { return node_directory_.get_path(); }
  // Returns the parent of the ranks' private directories, whose path does not depend on the host.
  // It is empty unless TMPDIR is on the host's own disk.
  std::filesystem::path get_rank_root() const;
  // Returns a directory in /tmp for symbolic links to those, or an empty path if this user could
  // create them again on any host and in any allocation.
  std::filesystem::path get_link_root() const;
  // See LockedDirectory::release_directory().
  void release_directory() const;

 private:
  LockedDirectory node_directory_;
  std::optional<LockedDirectory> rank_root_;
  std::optional<LockedDirectory> link_root_;
};

// Throws unless each of `paths`, the values of --common-directory, is a directory of this host.
void check_common_directories(const std::vector<std::string>& paths);

// Returns the scratch directories of this user's jobs on this host, including killed jobs.
std::vector<std::filesystem::path> find_scratch_directories();

}  // namespace tidemark
