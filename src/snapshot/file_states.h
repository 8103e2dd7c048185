// The sizes and checksums that a job's files had at the barrier of a snapshot. A resume compares
// them, so it detects the changes of other programs and of missing undo records. The functions
// block, and throw std::exception. The job may change its files meanwhile.
#pragma once

#include <map>

#include "snapshot/undo_directory.h"

namespace tidemark {

// An input above this size has no checksums, because a job may use only a small part of it.
inline constexpr int64_t kMaxChecksummedInputSize = int64_t{64} << 20;

struct FileState {
  int64_t size = 0;
  // One for each kFileChunkSize bytes, or none for a large input.
  std::vector<uint64_t> checksums;
  // It is set for a symbolic link, whose size is 0.
  std::string link_target;
  InodeIdentity identity;
  // No call can set it, unlike the modification time. It is 0 if the job has changed the file
  // since.
  int64_t change_time_ns = 0;
  // Every later change of the file has changed that time, even within the same clock tick.
  bool is_change_time_old = false;
  // The file is on the own disk of the host with FileStates::boot_id.
  bool is_host_local = false;
  // The ranks that have used it have only read it.
  bool is_input = false;
  // Another process appends to the file without undo records. Only `size` bytes count.
  bool is_prefix = false;
  TIDEMARK_FIELDS(size, checksums, link_target, identity, change_time_ns, is_change_time_old,
                  is_host_local, is_input, is_prefix)
};

struct FileStates {
  std::string boot_id;
  // By their paths at the barrier, which have no symbolic links.
  std::map<std::string, FileState> files;
  TIDEMARK_FIELDS(boot_id, files)
};

enum class FileScope : uint8_t { all, host_local };

// Describes the regular files that the ranks of `images` have used. It takes the unchanged
// checksums from the last generation.
FileStates describe_used_files(const UndoDirectory& journal, uint64_t barrier_count,
                               const ImageSet& images);
// For the images of one node in a job on several hosts. Stores the states of the files that the
// coordinator may not see or know. For a journal on this host's own disk, it completes `images`.
void store_node_states(const UndoDirectory& journal, uint64_t barrier_count,
                       const std::vector<std::string>& common_directories, ImageSet& images);

// Returns the journal's states at a barrier, apart from those on the own disks of other hosts.
std::map<std::string, FileState> read_stored_states(const UndoDirectory& journal,
                                                    uint64_t barrier_count);

// These two say how one file differs from its state in the journal, or in those of the
// ImageSet::state_files that the journal's disk has, or return an empty string. They ignore the own
// disks of other hosts.
std::string find_changed_file(const UndoDirectory& journal, uint64_t barrier_count,
                              const SnapshotProcesses& processes, FileScope scope);
std::string find_changed_file(const UndoDirectory& journal, uint64_t barrier_count,
                              const ImageSet& images, FileScope scope);
// Likewise for this host's copy of each input that a rank has read in one of `common_directories`
// on another host.
std::string find_changed_common_input(const UndoDirectory& journal, uint64_t barrier_count,
                                      const ImageSet& images,
                                      const std::vector<std::string>& common_directories);

}  // namespace tidemark
