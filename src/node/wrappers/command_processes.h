// Finds and describes the processes of a rank's command in /proc.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tidemark {

// What proves that a process descends from a command. The node signals or traces no other process.
struct CommandMark {
  // A random hard RLIMIT_LOCKS. Linux does not enforce that limit, and each descendant inherits it,
  // also through setsid(), a new environment and the exit of its parent.
  rlim_t lock_limit = 0;
  // An entry NAME=VALUE that no other command has.
  std::string environment_entry;
};

CommandMark create_command_mark();
// Returns nothing if the process does not exist.
std::optional<rlimit> read_lock_limit(pid_t process_id);

struct ProcessInfo {
  pid_t process_id = 0;
  pid_t parent_id = 0;
  std::string name;
  // As in proc_pid_stat(5).
  char state = 0;
  unsigned thread_count = 0;
  uint64_t start_time_ticks = 0;
  uint64_t processor_time_ticks = 0;

  // It is false for a zombie, and for a later process with the same ID.
  bool is_running() const;
};

std::optional<ProcessInfo> read_process_info(pid_t process_id);
// Returns the processes that have the mark's limit, with zombies. A process that has lowered it
// below all marks, or whose limit is too small to be unique, must have started with the mark's
// entry.
std::vector<ProcessInfo> list_marked_processes(const CommandMark& mark);
// Returns the processor time of the tracers that are children of the process.
std::chrono::milliseconds read_tracer_time(pid_t process_id);

struct OpenDescriptor {
  int number = 0;
  // The flags of open(), with O_CLOEXEC.
  int flags = 0;
  uint64_t offset = 0;
  // The target of its link in /proc, such as "pipe:[123]".
  std::string target;

  bool is_pipe() const { return target.starts_with("pipe:["); }
  bool is_writable() const;
};

// These two call no stat(), which could wait for the failed server of an unrelated file.
std::optional<OpenDescriptor> read_descriptor(pid_t process_id, int number);
std::vector<OpenDescriptor> list_descriptors(pid_t process_id);

std::string get_proc_path(pid_t process_id, std::string_view name);
// These return "" if the entry `name` of the process's directory is absent or inaccessible.
std::string read_proc_file(pid_t process_id, std::string_view name);
std::string read_proc_link(pid_t process_id, std::string_view name);
// Returns the rest of the line that begins with the word `key`.
std::string read_proc_field(pid_t process_id, std::string_view name, std::string_view key);

}  // namespace tidemark
