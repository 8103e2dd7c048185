// The location of the rank's private directory; see scratch_directory.h.
#pragma once

#include <string>
#include <string_view>

namespace tidemark {

// Null if the rank has none. Never destroyed: exit handlers make system calls too.
inline constinit const std::string* scratch_root = nullptr;

// `path` is absolute, and its directories are no symbolic links.
inline bool is_scratch_path(std::string_view path) {
  return scratch_root != nullptr && path.starts_with(*scratch_root) &&
         (path.size() == scratch_root->size() || path[scratch_root->size()] == '/');
}

inline bool is_scratch_ancestor(const std::string& path) {
  return scratch_root != nullptr && (path == "/" || scratch_root->starts_with(path + '/'));
}

}  // namespace tidemark
