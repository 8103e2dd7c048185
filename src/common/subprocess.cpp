#include "common/subprocess.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <csignal>
#include <cstring>
#include <fstream>
#include <span>
#include <sstream>

namespace tidemark {
namespace {

// The result ends with a null pointer.
std::vector<char*> get_pointers(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// Each name occurs once, because getenv() takes the first of several entries and shells the last.
std::vector<std::string> build_environment(const SubprocessOptions& options) {
  std::vector<std::string> entries = options.environment;
  if (options.is_isolated) return entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view prefix(*entry, std::strcspn(*entry, "=") + 1);
    const auto has_name = [prefix](const std::string& text) { return text.starts_with(prefix); };
    if (std::ranges::none_of(options.environment, has_name)) entries.emplace_back(*entry);
  }
  return entries;
}

// Returns -1 for a name in /proc that is not a number.
int parse_entry_name(std::string_view name) {
  int number = -1;
  std::from_chars(name.begin(), name.end(), number);
  return number;
}

// The number alone does not identify a descriptor, because it may have been closed and reused.
struct DescriptorIdentity {
  int number = 0;
  dev_t device = 0;
  ino_t inode = 0;

  bool operator==(const DescriptorIdentity&) const = default;
};

constinit std::span<const DescriptorIdentity> inheritable_descriptors;

DescriptorIdentity identify_descriptor(int descriptor) {
  struct stat status {};
  ::fstat(descriptor, &status);
  return {descriptor, status.st_dev, status.st_ino};
}

bool is_inheritable(int descriptor) {
  const auto entry =
      std::ranges::find(inheritable_descriptors, descriptor, &DescriptorIdentity::number);
  return entry != inheritable_descriptors.end() && *entry == identify_descriptor(descriptor);
}

// Calls `visit` with each descriptor but the standard streams. Returns false after an error.
// close_range() would require Linux 5.11, and a child of vfork() must not call opendir().
template <class Visitor>
bool for_each_descriptor(const Visitor& visit) {
  const int directory = ::open("/proc/self/fd", O_DIRECTORY | O_CLOEXEC);
  if (directory < 0) return false;
  alignas(dirent64) std::array<char, 4096> buffer;
  long size = 0;
  while ((size = ::syscall(SYS_getdents64, directory, buffer.data(), buffer.size())) > 0) {
    for (long offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer.data() + offset);
      const int descriptor = parse_entry_name(entry->d_name);
      if (descriptor > STDERR_FILENO && descriptor != directory) visit(descriptor);
      offset += entry->d_reclen;
    }
  }
  ::close(directory);
  return size == 0;
}

// Runs in the child of vfork(), with all signals blocked, so it makes only system calls. Returns
// errno.
int execute_command(const SubprocessOptions& options, pid_t parent_id, char** arguments,
                    char** environment) {
  if (options.scope == ProcessScope::thread) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() != parent_id) return ESRCH;
  } else if ((options.scope == ProcessScope::group ? ::setpgid(0, 0) : ::setsid()) < 0) {
    return errno;
  }
  if (const auto& mask = options.affinity_mask;
      mask && ::sched_setaffinity(0, sizeof *mask, &*mask) != 0) {
    return errno;
  }
  if (options.lock_limit) {
    const rlimit limit{*options.lock_limit, *options.lock_limit};
    // A command without the mark is reported later.
    ::setrlimit(RLIMIT_LOCKS, &limit);
  }
  const auto restrict_descriptor = [&](int descriptor) {
    if (options.is_isolated || !is_inheritable(descriptor))
      ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  };
  if (!for_each_descriptor(restrict_descriptor)) return errno;
  for (const auto& [number, descriptor] : options.descriptors) {
    // dup2() of a descriptor to its own number leaves FD_CLOEXEC set.
    if (::dup2(descriptor, number) < 0 || ::fcntl(number, F_SETFD, 0) < 0) return errno;
  }
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (options.descriptors.contains(number)) continue;
    // The lowest free number is this one.
    ::close(number);
    if (::open("/dev/null", number == STDIN_FILENO ? O_RDONLY : O_WRONLY) < 0) return errno;
  }
  for (const int signal : {SIGPIPE, SIGINT, SIGTERM}) std::signal(signal, SIG_DFL);
  ::sigprocmask(SIG_SETMASK, &options.blocked_signals, nullptr);
  ::execvpe(arguments[0], arguments, environment);
  return errno;
}

// posix_spawn() cannot set a parent-death signal. fork() would copy the page tables of a node that
// holds many gigabytes, and stall it meanwhile.
pid_t spawn_process(const SubprocessOptions& options, char** arguments, char** environment) {
  const pid_t parent_id = ::getpid();
  // A handler of the parent must not run in the child, which shares its memory.
  sigset_t all_signals;
  sigset_t previous_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  volatile int error = 0;
  const pid_t child_id = ::vfork();
  if (child_id == 0) {
    error = execute_command(options, parent_id, arguments, environment);
    ::_exit(127);
  }
  if (child_id < 0) error = errno;
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (error == 0) return child_id;
  if (child_id > 0) TEMP_FAILURE_RETRY(::waitpid(child_id, nullptr, 0));
  throw std::system_error(error, std::generic_category(),
                          fmt::format("cannot execute \"{}\"", arguments[0]));
}

bool is_executable(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::is_regular_file(path, error) && ::access(path.c_str(), X_OK) == 0;
}

// Returns the IDs of all visible processes, indexed by the IDs of their parents.
struct ProcessStatus {
  pid_t process_id = 0;
  char state = 0;
  pid_t parent_id = 0;
  pid_t group_id = 0;
};

bool is_own_tracer(pid_t process_id) {
  std::string name;
  std::getline(std::ifstream("/proc/" + std::to_string(process_id) + "/comm"), name);
  return name == kTracerProcessName;
}

// Returns 0 for a process that is not traced.
pid_t read_tracer_id(pid_t process_id) {
  constexpr std::string_view kKey = "TracerPid:";
  std::ifstream status("/proc/" + std::to_string(process_id) + "/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kKey)) return std::stoi(line.substr(kKey.size()));
  }
  return 0;
}

std::vector<ProcessStatus> list_processes() {
  std::vector<ProcessStatus> processes;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const pid_t process_id = parse_entry_name(entry.path().filename().native());
    std::string text;
    if (process_id < 0 || !std::getline(std::ifstream(entry.path() / "stat"), text, '\0')) continue;
    // The command's name, in parentheses, may contain any character.
    std::istringstream fields(text.substr(text.rfind(')') + 1));
    ProcessStatus status{process_id};
    if (fields >> status.state >> status.parent_id >> status.group_id) processes.push_back(status);
  }
  return processes;
}

// Parents precede their children.
std::vector<ProcessStatus> list_process_trees(std::vector<pid_t> root_ids) {
  std::vector<ProcessStatus> processes;
  if (root_ids.empty()) return processes;
  std::multimap<pid_t, ProcessStatus> children;
  for (const ProcessStatus& process : list_processes()) {
    if (std::erase(root_ids, process.process_id) != 0) {
      processes.push_back(process);
    } else {
      children.emplace(process.parent_id, process);
    }
  }
  for (size_t index = 0; index < processes.size(); ++index) {
    while (auto child = children.extract(processes[index].process_id))
      processes.push_back(child.mapped());
  }
  return processes;
}

}  // namespace

bool set_close_on_exec_for_all() {
  return for_each_descriptor([](int descriptor) { ::fcntl(descriptor, F_SETFD, FD_CLOEXEC); });
}

void record_inheritable_descriptors() {
  // Never destroyed: another thread may start a child while the process exits.
  static auto& descriptors = *new std::vector<DescriptorIdentity>;
  descriptors.clear();
  for_each_descriptor(
      [](int descriptor) { descriptors.push_back(identify_descriptor(descriptor)); });
  inheritable_descriptors = descriptors;
}

Pipe create_pipe() {
  std::array<int, 2> ends{};
  check_system_call(::pipe2(ends.data(), O_CLOEXEC), "creating a pipe (see ulimit -n)");
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

Subprocess::Subprocess(const SubprocessOptions& options)
    : process_id_(spawn_process(options, get_pointers(options.command).data(),
                                get_pointers(build_environment(options)).data())) {}

Subprocess::~Subprocess() {
  if (poll_status()) return;
  ::kill(process_id_, SIGKILL);
  wait_for_status();
}

int Subprocess::wait_for_status() {
  int status = status_.value_or(0);
  if (!status_) TEMP_FAILURE_RETRY(::waitpid(process_id_, &status, 0));
  return status_.emplace(status);
}

std::optional<int> Subprocess::poll_status() {
  int status = 0;
  if (!status_ && ::waitpid(process_id_, &status, WNOHANG) != 0) status_ = status;
  return status_;
}

bool has_running_process(pid_t group_id) {
  return std::ranges::any_of(list_processes(), [&](const ProcessStatus& process) {
    return process.group_id == group_id && process.state != 'Z';
  });
}

bool has_descendants(pid_t process_id) {
  return std::ranges::any_of(list_process_trees({process_id}), [&](const ProcessStatus& process) {
    return process.process_id != process_id && !is_own_tracer(process.process_id);
  });
}

std::vector<pid_t> list_process_tree_ids(pid_t process_id) {
  std::vector<pid_t> process_ids;
  for (const ProcessStatus& process : list_process_trees({process_id}))
    process_ids.push_back(process.process_id);
  return process_ids;
}

void signal_process_trees(std::vector<pid_t> process_ids, int signal_number) {
  for (const ProcessStatus& process : list_process_trees(std::move(process_ids)))
    ::kill(process.process_id, signal_number);
}

StoppedProcesses stop_process_trees(std::vector<pid_t> process_ids) {
  StoppedProcesses result;
  const std::vector<ProcessStatus> processes = list_process_trees(std::move(process_ids));
  for (const ProcessStatus& process : processes) {
    if (process.state == 'T' || process.state == 'Z') continue;
    const pid_t tracer_id = read_tracer_id(process.process_id);
    if (tracer_id != 0 && !is_own_tracer(tracer_id)) continue;
    if (process.state == 't' &&
        std::ranges::count(processes, tracer_id, &ProcessStatus::process_id) != 0) {
      result.tracee_ids.push_back(process.process_id);
    } else if (::kill(process.process_id, SIGSTOP) == 0) {
      result.signaled_ids.push_back(process.process_id);
    }
  }
  return result;
}

std::filesystem::path get_own_executable() {
  // Once an installation has replaced the file, the link ends with " (deleted)".
  static const auto path = std::filesystem::read_symlink("/proc/self/exe");
  return path;
}

std::string get_trial_program() {
  return get_own_executable().replace_filename("tidemark-doctor-worker");
}

std::optional<std::filesystem::path> find_executable(const std::string& name) {
  if (name.find('/') != std::string::npos) {
    return is_executable(name) ? std::optional(std::filesystem::absolute(name)) : std::nullopt;
  }
  const auto prefix = get_own_executable().parent_path().parent_path();
  if (auto path = prefix / "libexec/tidemark" / name; is_executable(path)) return path;
  const char* search_path = std::getenv("PATH");
  std::istringstream directories(search_path == nullptr ? "/usr/bin:/bin" : search_path);
  for (std::string directory; std::getline(directories, directory, ':');) {
    const auto path = std::filesystem::path(directory) / name;
    if (is_executable(path)) return std::filesystem::absolute(path);
  }
  return std::nullopt;
}

}  // namespace tidemark
