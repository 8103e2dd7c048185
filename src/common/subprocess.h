#pragma once

#include <sched.h>
#include <sys/resource.h>
#include <sys/types.h>

#include <csignal>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/posix.h"

namespace tidemark {

// A shell reports the end of a process by a signal as this status plus the signal's number.
inline constexpr int kSignalStatusOffset = 128;

// Both ends of the pipe are closed on exec.
struct Pipe {
  FileDescriptor read_end;
  FileDescriptor write_end;
};

// Throws std::system_error.
Pipe create_pipe();

// Sets FD_CLOEXEC on all descriptors but the standard streams. Returns false after an error.
bool set_close_on_exec_for_all();

// Lets children inherit the descriptors that are open now, which are the user's. They get no later
// one unless it is named, because libraries create sockets without FD_CLOEXEC. It must precede the
// first thread.
void record_inheritable_descriptors();

enum class ProcessScope {
  // In the parent's process group, and killed when the thread that started it ends.
  thread,
  // The leader of a new process group.
  group,
  // The leader of a new session.
  session,
};

struct SubprocessOptions {
  // The executable, which is searched in PATH unless it contains a slash, then its arguments.
  std::vector<std::string> command;
  // Entries NAME=VALUE, which replace inherited ones.
  std::vector<std::string> environment;
  // If true, the child gets no variable and no descriptor besides those named here.
  bool is_isolated = false;
  // The parent's descriptors, by their numbers in the child. They are duplicated in ascending
  // order of those. Standard streams that are absent are /dev/null.
  std::map<int, int> descriptors;
  ProcessScope scope = ProcessScope::thread;
  // Without a value the child inherits the mask.
  std::optional<cpu_set_t> affinity_mask;
  // The child's soft and hard RLIMIT_LOCKS, which must not exceed the parent's hard one.
  std::optional<rlim_t> lock_limit;
  sigset_t blocked_signals{};
};

// Owns a child process, which starts with the default actions for SIGINT, SIGTERM and SIGPIPE. The
// destructor kills it and waits for it.
class Subprocess {
 public:
  // Throws std::system_error, also if the command cannot be executed.
  explicit Subprocess(const SubprocessOptions& options);
  Subprocess(const Subprocess&) = delete;
  Subprocess& operator=(const Subprocess&) = delete;
  ~Subprocess();

  // May name another process once a status has been returned.
  pid_t get_process_id() const { return process_id_; }
  // The status from waitpid(), or nothing while the child runs. Does not block.
  std::optional<int> poll_status();
  int wait_for_status();
  // Gives up a child that the kernel does not end: from now on its status is `wait_status`.
  void abandon_process(int wait_status = SIGKILL) { status_ = wait_status; }

 private:
  pid_t process_id_;
  std::optional<int> status_;
};

// Returns whether the process group has a member other than a zombie.
bool has_running_process(pid_t group_id);

// The library's own child of a worker; see restart/paths/subprocess_tracer.h.
constexpr const char* kTracerProcessName = "tidemark-tracer";

// A child that has ended counts until its parent has waited for it. A tracer does not count.
bool has_descendants(pid_t process_id);

// Returns the process and all its descendants.
std::vector<pid_t> list_process_tree_ids(pid_t process_id);

// Sends a signal to the given processes and to all their descendants.
void signal_process_trees(std::vector<pid_t> process_ids, int signal_number);

struct StoppedProcesses {
  // They were not stopped already, and have got SIGSTOP.
  std::vector<pid_t> signaled_ids;
  // They are in a stop of the library's tracer, which is stopped too, so they can make no system
  // call. They get no signal, because /proc does not show whether the program has stopped them.
  std::vector<pid_t> tracee_ids;
};

// Like signal_process_trees() with SIGSTOP, except for processes whose debugger would react to it.
StoppedProcesses stop_process_trees(std::vector<pid_t> process_ids);

std::filesystem::path get_own_executable();

// The installed worker that `tidemark doctor` runs. It loads no library but libtidemark, and is
// also the stub that restores a checkpoint without the job's command.
std::string get_trial_program();

// Searches libexec/tidemark of this installation and then PATH, unless `name` contains a slash.
std::optional<std::filesystem::path> find_executable(const std::string& name);

}  // namespace tidemark
