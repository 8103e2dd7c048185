// The location of the rank's private TMPDIR; see files/scratch_directory.h.
#pragma once

#include <string>
#include <string_view>

#include "restart/paths/mount_table.h"

namespace tidemark {

// These two are null if the rank has none. Never destroyed: exit handlers make system calls too.
inline constinit const std::string* scratch_root = nullptr;
// The symbolic link to the root on the way to the program's TMPDIR. Only a root with one can move.
inline constinit const std::string* scratch_link = nullptr;

// The last two names of `root`, which its link and each of its locations have in common.
inline std::string_view get_scratch_suffix(std::string_view root) {
  return root.substr(root.rfind('/', root.rfind('/') - 1));
}

// Returns the size of the prefix of `path` that is the link or any location of `root`, or else 0.
inline size_t find_scratch_prefix(std::string_view path, std::string_view root) {
  const std::string_view suffix = get_scratch_suffix(root);
  const size_t index = path.find(suffix);
  if (index == std::string_view::npos) return 0;
  const size_t size = index + suffix.size();
  return size == path.size() || path[size] == '/' ? size : 0;
}

// `path` is absolute, and its directories are no other symbolic links than `scratch_link`. It may
// stem from an earlier process.
inline bool is_scratch_path(std::string_view path) {
  return scratch_root != nullptr &&
         (scratch_link != nullptr ? find_scratch_prefix(path, *scratch_link) != 0
                                  : is_within_directory(path, *scratch_root));
}

// Returns the present location of a path from an image or a log.
inline std::string relocate_scratch_path(const std::string& path) {
  if (scratch_link == nullptr || !is_scratch_path(path)) return path;
  return *scratch_root + path.substr(find_scratch_prefix(path, *scratch_link));
}

}  // namespace tidemark
