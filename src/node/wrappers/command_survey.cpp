#include "node/wrappers/command_survey.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/major.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "common/subprocess.h"
#include "node/wrappers/restore_prefix.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

constexpr std::chrono::seconds kBlockTimeout{5};
constexpr std::chrono::milliseconds kPollInterval{2};
// A process that sleeps in another call, such as an open() on FUSE, continues by itself.
constexpr long kWaitingCalls[] = {SYS_read,          SYS_wait4,           SYS_waitid,
                                  SYS_rt_sigsuspend, SYS_ppoll,           SYS_pselect6,
                                  SYS_futex,         SYS_epoll_pwait,     SYS_write,
                                  SYS_nanosleep,     SYS_clock_nanosleep,
#ifdef SYS_poll
                                  SYS_poll,          SYS_select,          SYS_epoll_wait,
                                  SYS_pause
#endif
};

using Processes = std::map<pid_t, ProcessInfo>;

// Returns the command's processes, without the program and those that it has started since it
// loaded the library. Those have its soft limit, and leave the rank unprotected while they run.
Processes list_wrapper_processes(const CommandDescription& command, const rlimit& program_limit) {
  Processes processes;
  for (ProcessInfo& process : list_marked_processes(command.mark)) {
    const std::optional<rlimit> limit = read_lock_limit(process.process_id);
    const bool is_from_program = limit && limit->rlim_cur == program_limit.rlim_cur &&
                                 limit->rlim_cur != command.mark.lock_limit;
    if (process.process_id != command.program_id && !is_from_program)
      processes.emplace(process.process_id, std::move(process));
  }
  return processes;
}

bool is_blocked(const ProcessInfo& process) {
  if (process.state == 'Z') return true;
  if (process.state != 'S') return false;
  // The file is unreadable without the permission to trace.
  const std::string call = read_proc_file(process.process_id, "syscall");
  return call.empty() || (!call.starts_with("running") &&
                          std::ranges::count(kWaitingCalls, parse_integer<long>(call)) != 0);
}

Processes wait_until_blocked(const CommandDescription& command, const rlimit& program_limit) {
  const auto deadline = std::chrono::steady_clock::now() + kBlockTimeout;
  // One search is no snapshot: a process may exit, and wake one that has been examined.
  std::optional<std::vector<pid_t>> previous_ids;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    Processes processes = list_wrapper_processes(command, program_limit);
    std::vector<pid_t> blocked_ids;
    for (const auto& [process_id, process] : processes) {
      if (is_blocked(process)) blocked_ids.push_back(process_id);
    }
    const bool are_blocked = blocked_ids.size() == processes.size();
    if (processes.empty() || (are_blocked && previous_ids == blocked_ids) ||
        std::chrono::steady_clock::now() > deadline) {
      return processes;
    }
    previous_ids = std::move(blocked_ids);
  }
}

// Returns an attribute of the program that a child of the node would not have, or "".
std::string find_foreign_attribute(const CommandDescription& command) {
  for (const std::string_view key : {"Uid:", "Gid:"}) {
    if (read_proc_field(command.program_id, "status", key) !=
        read_proc_field(::getpid(), "status", key)) {
      return "the program has another user or group than its node";
    }
  }
  if (!command.restore_prefix.empty()) return {};
  for (const std::string_view name :
       {"ns/mnt", "ns/user", "ns/pid", "ns/net", "ns/ipc", "ns/uts", "root"}) {
    if (read_proc_link(command.program_id, name) != read_proc_link(::getpid(), name)) {
      return fmt::format(
          "the program has another /proc/self/{} than its node, and the job has no "
          "--restore-prefix",
          name);
    }
  }
  return {};
}

// Returns the target of a standard stream that a restore connects to a pipe of the node, or "".
// A checkpoint has the regular files and the memory devices itself.
std::string read_stream_target(pid_t program_id, int stream) {
  const std::string name = fmt::format("fd/{}", stream);
  struct stat status {};
  if (::stat(get_proc_path(program_id, name).c_str(), &status) != 0 || S_ISREG(status.st_mode) ||
      S_ISDIR(status.st_mode) || (S_ISCHR(status.st_mode) && major(status.st_rdev) == MEM_MAJOR)) {
    return {};
  }
  return read_proc_link(program_id, name);
}

bool has_unread_input(pid_t program_id) {
  const FileDescriptor pipe(
      ::open(get_proc_path(program_id, "fd/0").c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  int size = 0;
  return ::ioctl(pipe.get(), FIONREAD, &size) != 0 || size != 0;
}

class Surveyor {
 public:
  Surveyor(const CommandDescription& command, const rlimit& program_limit)
      : command_(command), processes_(wait_until_blocked(command, program_limit)) {
    std::set<std::string> node_pipes;
    for (const OpenDescriptor& descriptor : list_descriptors(::getpid())) {
      if (!descriptor.is_pipe()) continue;
      node_pipes.insert(descriptor.target);
      if ((descriptor.flags & O_CLOEXEC) != 0) created_pipes_.insert(descriptor.target);
    }
    std::optional<ProcessInfo> process = read_process_info(command.program_id);
    std::set<pid_t> source_ids{command.program_id};
    while (process && process->process_id != command.command_id) {
      const pid_t child_id = process->process_id;
      process = read_process_info(process->parent_id);
      if (process) survey_.ancestors.push_back({*process, child_id});
    }
    is_descendant_ = process.has_value();
    if (!is_descendant_) survey_.ancestors.clear();
    for (const Ancestor& ancestor : survey_.ancestors) {
      source_ids.insert(ancestor.process.process_id);
      processes_.erase(ancestor.process.process_id);
    }
    survey_.filters = OutputFilters(source_ids, command.mark, std::move(node_pipes));
    has_mark_ = program_limit.rlim_max == command.mark.lock_limit;
  }

  CommandSurvey finish_survey() {
    survey_.is_job_executable = command_.program_id == command_.command_id &&
                                is_job_executable(command_.program_id, command_.words);
    const std::string input = read_stream_target(command_.program_id, STDIN_FILENO);
    survey_.has_input_pipe = !input.empty() && !created_pipes_.contains(input);
    survey_.has_unread_input = survey_.has_input_pipe && has_unread_input(command_.program_id);
    std::erase_if(processes_, [this](const auto& entry) {
      return is_runtime_process(entry.second, command_.restore_prefix);
    });
    std::erase_if(survey_.ancestors, [this](const Ancestor& ancestor) {
      return is_runtime_process(ancestor.process, command_.restore_prefix);
    });
    find_tee();
    survey_.omitted_work = find_omitted_work();
    if (!survey_.omitted_work.empty()) survey_.ancestors.clear();
    return std::move(survey_);
  }

 private:
  void find_tee() {
    const std::string output = read_stream_target(command_.program_id, STDOUT_FILENO);
    // A restore would send both streams through the file.
    if (read_stream_target(command_.program_id, STDERR_FILENO) == command_.output_pipe) return;
    for (const auto& [process_id, process] : processes_) {
      const std::string target = read_proc_link(process_id, "fd/1");
      if (!output.starts_with("pipe:") || read_proc_link(process_id, "fd/0") != output ||
          (target != command_.output_pipe && target != "/dev/null")) {
        continue;
      }
      survey_.tee = attach_to_tee(process);
      if (!survey_.tee) return;
      tee_pipe_ = output;
      for (Ancestor& ancestor : survey_.ancestors) {
        if (ancestor.process.process_id == process.parent_id) ancestor.tee_id = process_id;
      }
      processes_.erase(pid_t{process_id});
      return;
    }
  }

  std::string find_omitted_work() const {
    if (std::string attribute = find_foreign_attribute(command_); !attribute.empty())
      return attribute;
    if (!is_descendant_) return "the program does not descend from the job's command";
    if (!has_mark_) return "it changes ulimit -x, by which its processes are found";
    for (const auto& [process_id, process] : processes_) {
      const int parent_id = process.parent_id;
      const bool is_awaited = std::ranges::any_of(survey_.ancestors, [&](const Ancestor& ancestor) {
        return ancestor.process.process_id == parent_id;
      });
      // The status of a zombie matters only to a parent that may still wait for it.
      if (process.state == 'Z' && process.thread_count == 1 && !is_awaited) continue;
      return process.name + (survey_.filters.contains_process(process_id)
                                 ? " reads the program's output"
                                 : " runs beside the program");
    }
    for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
      const std::string target = read_stream_target(command_.program_id, stream);
      if (!target.empty() && target != tee_pipe_ && !created_pipes_.contains(target))
        return fmt::format("descriptor {} of the program is {}", stream, target);
    }
    for (const Ancestor& ancestor : survey_.ancestors) {
      if (ancestor.process.thread_count != 1)
        return fmt::format("{} has several threads", ancestor.process.name);
    }
    return {};
  }

  const CommandDescription& command_;
  // Those that are not yet classified.
  Processes processes_;
  // The node's pipes, without those that it has inherited.
  std::set<std::string> created_pipes_;
  std::string tee_pipe_;
  bool is_descendant_ = false;
  bool has_mark_ = false;
  CommandSurvey survey_;
};

}  // namespace

bool is_job_executable(pid_t process_id, const std::vector<std::string>& command) {
  const std::optional<std::filesystem::path> path = find_executable(command.at(0));
  std::error_code error;
  return path && std::filesystem::equivalent(*path, get_proc_path(process_id, "exe"), error);
}

CommandSurvey survey_command(const CommandDescription& command) {
  const std::optional<rlimit> program_limit = read_lock_limit(command.program_id);
  if (!program_limit) return {"the program is not visible in /proc"};
  return Surveyor(command, *program_limit).finish_survey();
}

}  // namespace tidemark
