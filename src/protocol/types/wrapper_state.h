#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "common/fields.h"

namespace tidemark {

// The file of a wrapper's `tee`, with the offset of the program's next byte of output.
struct TeePosition {
  std::string path;
  // The boot ID of the host, if the file is on its own disk. Fresh disks have equal inode numbers.
  std::string host_id;
  uint64_t inode = 0;
  // Zero if the file system does not report it.
  int64_t birth_time_ns = 0;
  uint64_t offset = 0;
  // It is false for `tee FILE >/dev/null`.
  bool has_standard_output = true;
  TIDEMARK_FIELDS(path, host_id, inode, birth_time_ns, offset, has_standard_output)
};

// What a checkpoint stores of the processes around its program. No restore runs them again.
struct WrapperState {
  // The work of those processes that a restore omits, which makes its result unverified, or "".
  std::string omitted_work;
  // The node's child has the executable of the job's command, and is the program.
  bool is_job_executable = false;
  // The program's standard input is a pipe or a socket of its wrapper.
  bool has_input_pipe = false;
  std::optional<TeePosition> tee;
  TIDEMARK_FIELDS(omitted_work, is_job_executable, has_input_pipe, tee)
};

}  // namespace tidemark
