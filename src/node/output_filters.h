#pragma once

#include <sys/types.h>

#include <set>

namespace tidemark {

// The processes that read a program's output from pipes. A shell does not wait for those of a
// process substitution, such as `exec > >(FILTER)`.
class OutputFilters {
 public:
  // Records the pipes whose write ends the process has inherited.
  void record_pipes(pid_t process_id);
  void remove_pipe(ino_t inode) { pipe_inodes_.erase(inode); }
  // Returns whether a process of this process group reads a recorded pipe that has no writer left.
  // The reader of any other pipe may never get an end of file.
  bool has_unfinished_filter() const;

 private:
  std::set<ino_t> pipe_inodes_;
};

}  // namespace tidemark
