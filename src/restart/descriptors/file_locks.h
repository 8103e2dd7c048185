// The locks of flock() and fcntl(). A checkpoint, and the record of each call that changes them,
// has all locks that the process holds. A restored process takes only the last of these sets.
#pragma once

#include <vector>

#include "common/fields.h"
#include "restart/log/call.h"

namespace tidemark {

struct FileLock {
  enum class Kind : uint8_t { whole_file, process_range, description_range };

  int descriptor = -1;
  Kind kind = Kind::whole_file;
  bool is_exclusive = false;
  // -1 for Kind::description_range.
  int process_id = 0;
  uint64_t inode = 0;
  int64_t first_offset = 0;
  int64_t last_offset = 0;

  TIDEMARK_FIELDS(descriptor, kind, is_exclusive, process_id, inode, first_offset, last_offset)
};

// Call before the execution. Whether `call` can take or release a lock, or renumber its descriptor.
bool affects_file_locks(const Call& call);
// Reads the locks that the process holds. After a call, `descriptor` is that of the call, and only
// its file can have gained locks. With -1 it reads those of all files.
const std::vector<FileLock>& read_file_locks(int descriptor);
// The last result of read_file_locks().
std::vector<FileLock> get_file_locks();

// Waits for each lock, up to CallLogOptions::file_lock_timeout. It skips only the flock() of an
// HDF5 file that another host holds.
void restore_file_locks(const std::vector<FileLock>& locks);
// Follows the last intent. If that has an output lock, restore_file_locks() has taken no lock.
void restore_deferred_file_locks();
// Executes a call with Effect::lock. A non-blocking flock() succeeds in place of a skipped one.
long execute_lock_call(const Call& call);

// Whether the open file description has a lock, which a child process inherits with it.
bool has_description_lock(int descriptor);
// Whether the process holds a lock that closing any descriptor of this file releases.
bool has_process_lock(int descriptor);

}  // namespace tidemark
