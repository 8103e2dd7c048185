// Nothing is logged before tdm_init_worker, so a rank that fails there repeats its appends. A
// process cannot use the channel yet, and reports them through a pipe of its node.
#pragma once

#include <array>
#include <cstdint>

namespace tidemark {

// Every worker has it, with the path of that pipe in /proc and its inode.
inline constexpr const char* kSetupPipeVariable = "TIDEMARK_SETUP_PIPE";

// It is smaller than PIPE_BUF, so its write is atomic.
struct SetupAppendRecord {
  // The same on all hosts that share the file.
  uint64_t file_id = 0;
  // When the process first opened the file for appending.
  uint64_t initial_size = 0;
  // Empty at that open. At tdm_init_worker, a second record names each file that has been written.
  std::array<char, 496> written_path{};
};

}  // namespace tidemark
