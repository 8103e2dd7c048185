// Decides whether a restore without the rank's wrapper omits any work of that wrapper.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>

namespace tidemark {

// The command `tee FILE` between a program's standard output and the node's pipe. Its only state is
// the offset in FILE, so the node of a restored process writes that file itself.
struct TeeFilter {
  pid_t process_id = 0;
  std::string path;

  // Waits until the process has copied its input, and syncs the file. Returns the file offset.
  std::optional<uint64_t> flush_file() const;
};
std::optional<TeeFilter> find_tee_filter(pid_t program_id, ino_t node_pipe_inode);

// `command_id` is the node's child, and `program_id` is the process that waits for the reply to its
// InitializeRequest. Returns the work that a restore omits, or "" if each ancestor of the program
// only exits with status 0 after its child has done so, and has no other child than `tee_id`.
std::string find_wrapper_remainder(pid_t command_id, pid_t program_id, pid_t tee_id);

}  // namespace tidemark
