#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace tidemark {

// The processes that read a program's output from pipes. A shell does not wait for those of a
// process substitution, such as `exec > >(FILTER)`.
class OutputFilters {
 public:
  // Records the pipes whose write ends the process has inherited, except for `node_inodes`.
  void record_pipes(pid_t process_id, const std::set<ino_t>& node_inodes);
  size_t get_pipe_count() const { return pipe_inodes_.size(); }
  // Returns whether any process reads a recorded pipe. It kills the background commands that
  // keep such a pipe open.
  bool has_unfinished_filter() const;

 private:
  std::set<ino_t> pipe_inodes_;
};

}  // namespace tidemark
