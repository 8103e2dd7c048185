// What the call log knows about the application's descriptors. Only the initial thread changes it.
#pragma once

#include <sys/stat.h>

#include <array>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "common/file_systems.h"
#include "common/posix.h"
#include "restart/log/log_state.h"

namespace tidemark {

struct FileIdentity {
  dev_t device = 0;
  ino_t inode = 0;

  bool operator==(const FileIdentity&) const = default;
};

inline FileIdentity get_identity(const struct stat& status) {
  return {status.st_dev, status.st_ino};
}

// Whether a file is a restored copy of an unlinked one that another host may write to. Only a grant
// can order such a write before a read.
enum class CopyState : uint8_t { exact, valid_until_grant, outdated };

struct DescriptorState {
  // Zero unless the descriptor is open on a regular file.
  FileIdentity identity;
  // Zero unless a restore has replaced the file; see file_identities.h.
  FileIdentity program_identity;
  // The kernel reports a failed write-back only once. If the library's sync has received it, the
  // application's next fsync() or close() returns it.
  int sync_error = 0;
  bool is_host_local = false;
  // The file has writes that may be only in this host's cache.
  bool is_dirty = false;
  // The number of the interval in which this descriptor has created the file, or 0.
  uint64_t creation_interval = 0;
  // The file has had a name, by which another rank may have opened it.
  bool was_reachable = false;
  // The descriptor is a placeholder for a file that a restore could not open, for this reason.
  const FixedMessage* open_failure = nullptr;
  // For such a placeholder: the file was open for writing.
  bool is_missing_output = false;
  // For such a placeholder: the path of a file on an earlier host's own disk.
  const std::string* earlier_host_path = nullptr;
  // A restore has opened this host's copy of a file on the failed host's own disk.
  bool is_host_copy = false;
  // Likewise for a directory.
  bool is_directory_copy = false;
  // For such a copy: the offset is within a listing of the failed host's directory.
  bool has_invalid_offset = false;
  // Its path was removed, and the log does not have its contents.
  bool is_path_stale = false;
  // A restore has created the file from the image or empty, so replay repeats all writes.
  bool is_rebuilt = false;
  // check_host_path() has examined the file's path.
  bool is_classified = false;
  // track_host_dependency() has seen a write to the file.
  bool has_tracked_write = false;
  CopyState copy_state = CopyState::exact;
};

enum class DescriptorKind : uint8_t {
  closed,
  file,    // A regular file or a directory.
  stream,  // A standard stream that the process has inherited.
  device,  // /dev/null, /dev/urandom and the like, which have no state.
  other,   // A pipe, socket or device that cannot be restored.
};

struct DescriptorStatus {
  DescriptorKind kind = DescriptorKind::closed;
  int stream = -1;
  struct stat status {};
};

inline bool is_application_descriptor(long descriptor) {
  return descriptor >= 0 && descriptor < kFirstLibraryDescriptor;
}

std::vector<int> list_application_descriptors();

// Takes the pipes, sockets and terminals at descriptors 0 to 2 as the standard streams.
void identify_standard_streams();
// Thread-safe.
DescriptorStatus get_descriptor_status(int descriptor);
// The target of /proc/self/fd/N.
FixedMessage get_descriptor_path(int descriptor);
bool is_on_host_local_file_system(int descriptor);
// NFS renames a file that is unlinked while it is open.
bool is_unlinked_nfs_path(std::string_view path);
// Calls `visit` for each link /proc/PID/fd/N of another process whose target is `target`.
void for_each_open_link(const char* target,
                        const std::function<void(int process_id, const FixedMessage& link)>& visit);

// A link in /proc to an open or mapped file has the access mode.
bool is_writable_link(const FixedMessage& link);

// Requires is_application_descriptor().
DescriptorState& get_descriptor_state(int descriptor);
// Resets the state of a descriptor that was just opened, or that a checkpoint saves.
DescriptorState& track_descriptor(int descriptor);
// Makes the file's writes survive the loss of this host, if other hosts can reach it. Returns false
// after an error, which becomes the `sync_error` of all descriptors of the file.
bool sync_descriptor(int descriptor);

// An inherited pipe or socket prevents checkpoints only once the application has used it.
void mark_descriptor_used(int descriptor);
bool is_descriptor_used(int descriptor);

}  // namespace tidemark
