// Tells a directory from a later one at the same path.
#pragma once

#include <cstdint>

#include "common/fields.h"

namespace tidemark {

// A field is zero if it is unknown, or may change while the directory exists.
struct DirectoryIdentity {
  // Of a file system of which each host has its own copy.
  uint64_t local_mount_id = 0;
  uint64_t inode = 0;
  int64_t birth_time_ns = 0;
  bool is_removed = false;

  TIDEMARK_FIELDS(local_mount_id, inode, birth_time_ns, is_removed)
};

// Another host's own directory stands in for `expected`.
inline bool is_same_directory(const DirectoryIdentity& expected, const DirectoryIdentity& present) {
  const auto is_compatible = [](auto first, auto second) {
    return first == 0 || second == 0 || first == second;
  };
  return expected.local_mount_id != present.local_mount_id ||
         (is_compatible(expected.inode, present.inode) &&
          is_compatible(expected.birth_time_ns, present.birth_time_ns));
}

}  // namespace tidemark
