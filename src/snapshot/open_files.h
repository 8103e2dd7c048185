// Detects changes of the files that the ranks of a stopped job have open. The functions block.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "common/fields.h"

namespace tidemark {

struct OpenFile {
  std::string path;
  uint64_t inode = 0;
  int64_t size_bytes = 0;
  int64_t modification_time_ns = 0;
  bool operator==(const OpenFile&) const = default;
  TIDEMARK_FIELDS(path, inode, size_bytes, modification_time_ns)
};

// The program's regular files that have a name, without those that the system itself changes.
std::vector<OpenFile> list_open_files(pid_t process_id);
// The restore of the image decides about a file that is missing here, or has another inode.
bool has_file_changed(const OpenFile& file);

}  // namespace tidemark
