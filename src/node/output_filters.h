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
  // A regular file that a filter has open for writing, and that the program has not inherited.
  struct File {
    std::string path;
    bool is_appended = false;
    uint64_t size = 0;
  };

  // Records the pipes whose write ends the process has inherited, except for `node_inodes`.
  void record_pipes(pid_t process_id, const std::set<ino_t>& node_inodes);
  std::vector<File> list_files() const;
  // Returns the inodes of the pipes that the filters write to.
  std::set<ino_t> list_output_pipes() const;
  // Returns whether the pipe with `inode` is the standard output of a filter.
  bool is_filter_output(ino_t inode) const;
  // Returns whether that pipe is also the standard output of a process that is neither a filter nor
  // an ancestor of the process `program_id`.
  bool has_background_writer(ino_t inode, pid_t program_id) const;
  // Returns whether the program itself has a write end of that pipe of the node.
  bool is_program_output(ino_t inode) const { return program_output_inodes_.contains(inode); }
  bool has_pipes() const { return !pipe_inodes_.empty(); }
  // Returns whether a process of this process group reads a recorded pipe that has no writer left.
  // The reader of any other pipe may never get an end of file.
  bool has_unfinished_filter() const;

 private:
  std::set<ino_t> pipe_inodes_;
  std::set<ino_t> program_output_inodes_;
  // The files that the program had open in record_pipes(), and their descriptors.
  std::map<std::string, std::set<int>> program_files_;
};

// Returns whether another process of this process group has the canonical `path` open.
bool is_open_in_process_group(const std::string& path);

}  // namespace tidemark
