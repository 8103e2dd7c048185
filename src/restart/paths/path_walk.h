// Resolves a path as the kernel does, and yields each entry on which the result depends. It neither
// allocates nor uses thread-local storage, and needs little stack. It revalidates the inodes on its
// way; see revalidation.h.
#pragma once

#include <sys/stat.h>

#include <string_view>

namespace tidemark {

struct PathEntry {
  // Absolute, with a final NUL. Its directories are no symbolic links.
  std::string_view path;
  // The size of the longest prefix of `path` that exists and is no symbolic link.
  size_t existing_size = 0;
  // From lstat(). It is zero if the path is absent.
  struct stat status {};
  // The call acts on it. Any other entry is a symbolic link, or a directory that ".." leaves.
  bool is_target = false;
  // It is the directory from which a relative path starts, or an ancestor of that.
  bool is_origin = false;
};

class PathWalk {
 public:
  // `directory` is a descriptor of the process `process_id`, or AT_FDCWD. An empty `path` stands
  // for that descriptor. `process_id` may be that of a thread.
  PathWalk(int process_id, int directory, std::string_view path, bool follows_link);
  PathWalk(const PathWalk&) = delete;
  PathWalk& operator=(const PathWalk&) = delete;
  ~PathWalk();

  // The result is valid until the next call. It is null at the end. A walk that ends at an open
  // file without a name has no target.
  const PathEntry* find_next_entry();
  // Whether the walk has ended because a resolved path exceeds PATH_MAX.
  bool has_failed() const { return has_failed_; }

  struct Workspace;

 private:
  enum class State { walking, at_link, at_parent, finished };

  void read_origin(int directory);
  void append_name(std::string_view name);
  void remove_last_name();
  void expand_link();
  void read_status();
  void prepend_names(std::string_view names);
  const PathEntry* yield_entry(State state);
  void fail_walk();

  Workspace& workspace_;
  int process_id_;
  bool follows_link_;
  State state_ = State::walking;
  bool has_failed_ = false;
  int link_count_ = 0;
  // Of the resolved path, which is empty for the root directory.
  size_t size_ = 0;
  // The unresolved names are at the end of their buffer, from this index on.
  size_t names_index_;
  PathEntry entry_;
};

}  // namespace tidemark
