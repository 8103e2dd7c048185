// Finds the files and directories of a checkpoint or a record again, under their present paths.
#pragma once

#include <sys/stat.h>

#include <string>
#include <vector>

#include "common/fields.h"
#include "restart/descriptors/directory_identity.h"
#include "restart/log/record.h"

namespace tidemark {

// Where an open file was, and what distinguishes it from a later file at that path.
struct FileLocation {
  // Absolute, and without symbolic links. It can be empty; see read_long_path().
  std::string path;
  // Of the host's boot. It is zero unless the file is on a host-local file system.
  uint64_t host_id = 0;
  // Zero for a directory, a device, or a file that the kernel generates.
  uint64_t inode = 0;
  // The st_dev and st_ino that the program sees.
  uint64_t device = 0;
  uint64_t program_inode = 0;
  // Zero if the file system does not report it. Inode numbers are reused.
  int64_t birth_time_ns = 0;
  int64_t size = 0;
  uint32_t permissions = 0;
  // Other hosts have a copy of the file, with another inode number.
  bool is_on_read_only_mount = false;
  // Zero unless each mount of the file system may number the inodes itself.
  uint64_t mount_id = 0;
  int64_t modification_time_ns = 0;
  bool is_open_for_writing = false;
  // The file has not changed since the rank's first process started.
  bool is_unchanged_input = false;
  DirectoryIdentity directory;

  TIDEMARK_FIELDS(path, host_id, inode, device, program_inode, birth_time_ns, size, permissions,
                  is_on_read_only_mount, mount_id, modification_time_ns, is_open_for_writing,
                  is_unchanged_input, directory)
};

// A rename() or link() of the log, or an rmdir(), which has no target. Both paths are like
// FileLocation::path.
struct PathChange {
  const CallRecord* record = nullptr;
  std::string source;
  std::string target;
};

// See FileLocation::host_id. The first call in a process needs over 8 KiB of stack.
uint64_t get_host_id();
// Likewise, without the cache that prepare_file_search() renews.
uint64_t read_host_id();
// No later change of a file has an earlier timestamp.
int64_t read_file_clock_ns();
int64_t get_change_time_ns(const struct stat& status);
int64_t get_modification_time_ns(const struct stat& status);
// Since the start of the rank's first process.
bool is_unchanged_since_start(const struct stat& status);

// The target of /proc/self/fd/N, with /proc/self for the process's own directory.
std::string read_descriptor_path(int descriptor);
FileLocation locate_file(int descriptor);
FileLocation locate_working_directory();
bool is_on_other_host(const FileLocation& location);
bool is_same_file(const FileLocation& expected, const FileLocation& present);

// Call in a restored process, before the functions below.
void prepare_file_search(std::vector<PathChange> changes);

// Opens the file without creating or truncating it. Returns the descriptor, or else -1 and sets
// `failure`. The file may also be at `program_path`, if that is absolute, or where the remaining
// records move it. A removed directory is restored only if `is_needed`.
long open_located_file(const FileLocation& location, const char* program_path, int flags,
                       std::string& failure, bool is_needed = true);
// Opens the file of `descriptor` with a new open file description, also if its owner lacks the
// permission. Returns the descriptor or a negated error number.
long open_new_description(long descriptor, int flags);

// Each host numbers its mounts itself. Converts an st_dev of this host to the one that the program
// has seen for the files that open_located_file() has found. Thread-safe.
uint64_t translate_device_number(uint64_t device);

// If `is_needed`, the replay fails unless that succeeds.
void enter_working_directory(const FileLocation& location, bool is_needed);

}  // namespace tidemark
