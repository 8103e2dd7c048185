// The location of the rank's private TMPDIR; see files/scratch_directory.h.
#pragma once

#include <string>
#include <string_view>

#include "restart/paths/mount_table.h"

namespace tidemark {

// Null if the rank has none. Never destroyed: exit handlers make system calls too.
inline constinit const std::string* scratch_root = nullptr;

// `path` is absolute, and its directories are no symbolic links.
inline bool is_scratch_path(std::string_view path) {
  return scratch_root != nullptr && is_within_directory(path, *scratch_root);
}

}  // namespace tidemark
