// The paths that each system call of x86-64 Linux uses. Async-signal-safe.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "restart/system/raw_system_call.h"

namespace tidemark {

enum class PathAccess : uint8_t {
  status,            // Depends only on the path's existence and attributes.
  read,              // Depends on a file's contents.
  list,              // Depends on a directory's entries.
  create_unnamed,    // Creates a file without a name in a directory.
  create_directory,  // Equals `status` if the directory exists.
  update,            // Opens a file with O_RDWR, which Fortran also does for inputs.
  replace,           // Changes a file, and does not depend on its contents.
  change,            // Changes a file or the path.
};

struct PathArgument {
  // The descriptor that a relative path starts from, or AT_FDCWD.
  int directory = 0;
  // In the memory of the calling process. With 0 or an empty path, the call uses `directory`.
  uintptr_t address = 0;
  PathAccess access = PathAccess::status;
  // Whether a symbolic link in the last component is followed.
  bool follows_link = true;
};

inline bool may_change_path(PathAccess access) { return access >= PathAccess::create_directory; }
PathAccess get_open_access(int flags);
// Returns the descriptor whose file the call may change, or a negative value.
int find_written_descriptor(long number, const SystemCallArguments& arguments);

class PathArguments {
 public:
  PathArguments(long number, const SystemCallArguments& arguments);

  std::span<const PathArgument> get_paths() const { return {paths_.data(), count_}; }
  // Whether the call reaches files, or changes the meaning of paths, in another way than through
  // get_paths(). An unknown call counts too.
  bool is_opaque() const { return is_opaque_; }

 private:
  void add_open_path(int directory, long address, int flags);

  std::array<PathArgument, 2> paths_{};
  size_t count_ = 0;
  bool is_opaque_ = false;
};

}  // namespace tidemark
