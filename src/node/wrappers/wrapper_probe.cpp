#include "node/wrappers/wrapper_probe.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "channel/replay_messages.h"
#include "common/posix.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// These calls change nothing outside the calling process, and read no file.
constexpr long kProcessLocalCalls[] = {
    SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_sigaltstack, SYS_brk, SYS_munmap,
    SYS_close,        SYS_timer_delete,   SYS_getrusage,    SYS_dup,         SYS_dup2};
// The octal digits of O_WRONLY | O_LARGEFILE in fdinfo, read as a decimal number.
constexpr long kTeeFileFlags = 100001;
constexpr int kMaxCallCount = 1000;
constexpr int kMaxPollCount = 200;
constexpr int kSyscallInstructionSize = 2;
constexpr int kSyscallStopSignal = SIGTRAP | 0x80;

long read_field(const std::string& path, std::string_view name) {
  long value = 0;
  for_each_line(path.c_str(), [&](std::string_view line) {
    if (take_word(line) == name) value = parse_integer<long>(take_word(line));
  });
  return value;
}

std::string read_proc_line(pid_t process_id, const char* file_name) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/{}", process_id, file_name)), line);
  return line;
}

pid_t get_parent_id(pid_t process_id) {
  return static_cast<pid_t>(read_field(fmt::format("/proc/{}/status", process_id), "PPid:"));
}

bool is_child_wait(long number) { return number == SYS_wait4 || number == SYS_rt_sigsuspend; }

bool wait_until_blocked(pid_t process_id) {
  for (int poll_count = 0; poll_count < kMaxPollCount; ++poll_count) {
    if (is_child_wait(parse_integer<long>(read_proc_line(process_id, "syscall")))) return true;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return false;
}

// Delivers the signals that precede the stop. Returns false if the tracee has ended.
bool run_to_call_stop(pid_t process_id, user_regs_struct& registers) {
  for (int signal_number = 0;;) {
    int status = 0;
    if (::ptrace(PTRACE_SYSCALL, process_id, 0, signal_number) != 0 ||
        TEMP_FAILURE_RETRY(::waitpid(process_id, &status, __WALL)) < 0 || !WIFSTOPPED(status)) {
      return false;
    }
    if (WSTOPSIG(status) == kSyscallStopSignal)
      return ::ptrace(PTRACE_GETREGS, process_id, 0, &registers) == 0;
    signal_number = status >> 16 == 0 ? WSTOPSIG(status) : 0;
    if (signal_number == SIGTRAP) return false;
  }
}

// Returns a traced and stopped copy of `process_id` that will repeat its blocked call, or -1. The
// copy has no exit signal, so wait4() of the original does not report it.
pid_t fork_tracee(pid_t process_id) {
  if (::ptrace(PTRACE_SEIZE, process_id, 0,
               PTRACE_O_TRACECLONE | PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL) != 0) {
    return -1;
  }
  ::ptrace(PTRACE_INTERRUPT, process_id, 0, 0);
  int status = 0;
  TEMP_FAILURE_RETRY(::waitpid(process_id, &status, __WALL));
  user_regs_struct original{};
  ::ptrace(PTRACE_GETREGS, process_id, 0, &original);
  const bool is_interrupted = status >> 16 == PTRACE_EVENT_STOP;
  pid_t copy_id = -1;
  if (is_interrupted && is_child_wait(static_cast<long>(original.orig_rax)) &&
      static_cast<long>(original.rax) < 0) {
    original.rip -= kSyscallInstructionSize;
    original.rax = std::exchange(original.orig_rax, -1);
    user_regs_struct registers = original;
    registers.rax = SYS_clone;
    registers.rdi = registers.rsi = 0;
    ::ptrace(PTRACE_SETREGS, process_id, 0, &registers);
    if (run_to_call_stop(process_id, registers) && run_to_call_stop(process_id, registers))
      copy_id = static_cast<pid_t>(registers.rax);
    ::ptrace(PTRACE_SETREGS, process_id, 0, &original);
  }
  ::ptrace(PTRACE_DETACH, process_id, 0, is_interrupted ? 0 : WSTOPSIG(status));
  if (copy_id <= 0) return -1;
  TEMP_FAILURE_RETRY(::waitpid(copy_id, &status, __WALL));
  ::ptrace(PTRACE_SETREGS, copy_id, 0, &original);
  return copy_id;
}

// The vDSO reads clocks without a system call, and an epilogue may branch on the time.
bool fill_vdso_with_breakpoints(pid_t process_id) {
  const FileDescriptor memory(
      ::open(fmt::format("/proc/{}/mem", process_id).c_str(), O_WRONLY | O_CLOEXEC));
  bool is_filled = true;
  for_each_line(fmt::format("/proc/{}/maps", process_id).c_str(), [&](std::string_view line) {
    if (!line.ends_with("[vdso]")) return;
    const auto begin = parse_integer<off_t>(line, 16);
    const std::string code(parse_integer<off_t>(line.substr(line.find('-') + 1), 16) - begin,
                           '\xcc');
    is_filled = ::pwrite(memory.get(), code.data(), code.size(), begin) == std::ssize(code);
  });
  return is_filled;
}

// Runs the copy of a wrapper as if its children had exited with status 0.
class EpilogueProbe {
 public:
  EpilogueProbe(pid_t copy_id, std::vector<pid_t> child_ids)
      : copy_id_(copy_id), child_ids_(std::move(child_ids)) {}
  EpilogueProbe(const EpilogueProbe&) = delete;
  ~EpilogueProbe() {
    ::kill(copy_id_, SIGKILL);
    TEMP_FAILURE_RETRY(::waitpid(copy_id_, nullptr, __WALL));
  }

  // Returns the first call that may have an effect, which does not execute, or "".
  std::string find_effect() {
    if (!fill_vdso_with_breakpoints(copy_id_)) return "cannot be traced";
    ::kill(copy_id_, SIGCHLD);
    user_regs_struct registers{};
    for (int count = 0; count < kMaxCallCount && run_to_call_stop(copy_id_, registers); ++count) {
      const auto number = static_cast<long>(registers.orig_rax);
      if (number == SYS_exit_group && registers.rdi == 0 && child_ids_.empty()) return {};
      if (std::ranges::count(kProcessLocalCalls, number) != 0 ||
          (number == SYS_rt_sigsuspend && count == 0)) {
        run_to_call_stop(copy_id_, registers);
        continue;
      }
      const std::optional<long> result = emulate_call(number, registers);
      registers.orig_rax = -1;
      ::ptrace(PTRACE_SETREGS, copy_id_, 0, &registers);
      if (!result) return fmt::format("makes system call {} after the program", number);
      run_to_call_stop(copy_id_, registers);
      registers.rax = *result;
      ::ptrace(PTRACE_SETREGS, copy_id_, 0, &registers);
    }
    return "reads a clock or does not exit after the program";
  }

 private:
  void write_memory(uint64_t address, void* data, size_t size) const {
    const iovec source{data, size};
    const iovec target{reinterpret_cast<void*>(address), size};
    ::process_vm_writev(copy_id_, &source, 1, &target, 1, 0);
  }

  // The copy shares its file offsets with the original, so a read must not advance them.
  std::optional<long> emulate_read(int descriptor, uint64_t address, size_t size) {
    const std::string path = fmt::format("/proc/{}/fd/{}", copy_id_, descriptor);
    struct stat status {};
    if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
    const std::string info_path = fmt::format("/proc/{}/fdinfo/{}", copy_id_, descriptor);
    long& offset = offsets_.emplace(descriptor, read_field(info_path, "pos:")).first->second;
    std::vector<char> buffer(std::min<size_t>(size, 65536));
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    const long read_size = ::pread(file.get(), buffer.data(), buffer.size(), offset);
    if (read_size < 0) return std::nullopt;
    write_memory(address, buffer.data(), read_size);
    offset += read_size;
    return read_size;
  }

  std::optional<long> emulate_call(long number, const user_regs_struct& registers) {
    if (number == SYS_read)
      return emulate_read(static_cast<int>(registers.rdi), registers.rsi, registers.rdx);
    if (number == SYS_ioctl && registers.rsi == TIOCGWINSZ) return -ENOTTY;
    if (number != SYS_wait4) return std::nullopt;
    if (child_ids_.empty()) return -ECHILD;
    int wait_status = 0;
    write_memory(registers.rsi, &wait_status, sizeof wait_status);
    const pid_t child_id = child_ids_.back();
    child_ids_.pop_back();
    return child_id;
  }

  const pid_t copy_id_;
  std::vector<pid_t> child_ids_;
  std::map<int, long> offsets_;
};

std::string find_epilogue(pid_t process_id, pid_t child_id, pid_t tee_id) {
  std::vector<pid_t> child_ids{child_id};
  if (tee_id != 0 && get_parent_id(tee_id) == process_id) child_ids.push_back(tee_id);
  std::string sibling_name;
  for_each_numeric_entry("/proc", [&](pid_t other_id) {
    if (other_id > 0 && other_id != child_id && other_id != tee_id &&
        get_parent_id(other_id) == process_id &&
        read_proc_line(other_id, "stat").find(") Z ") == std::string::npos) {
      sibling_name = read_proc_line(other_id, "comm");
    }
  });
  if (!sibling_name.empty()) return fmt::format("runs {} beside the program", sibling_name);
  const bool is_waiting = read_field(fmt::format("/proc/{}/status", process_id), "Threads:") == 1 &&
                          wait_until_blocked(process_id);
  const pid_t copy_id = is_waiting ? fork_tracee(process_id) : -1;
  if (copy_id < 0) return is_waiting ? "cannot be traced" : "does not only wait for the program";
  return EpilogueProbe(copy_id, child_ids).find_effect();
}

}  // namespace

std::optional<uint64_t> TeeFilter::flush_file() const {
  const std::string directory = fmt::format("/proc/{}/", process_id);
  const FileDescriptor input(::open((directory + "fd/0").c_str(), O_NONBLOCK | O_CLOEXEC));
  const FileDescriptor file(::open((directory + "fd/3").c_str(), O_WRONLY | O_CLOEXEC));
  for (int poll_count = 0; poll_count < kMaxPollCount; ++poll_count) {
    int unread_size = -1;
    ::ioctl(input.get(), FIONREAD, &unread_size);
    // The line begins with the number and the first argument of read(0, ...).
    if (unread_size == 0 && read_proc_line(process_id, "syscall").starts_with("0 0x0 ") &&
        ::fdatasync(file.get()) == 0) {
      return read_field(directory + "fdinfo/3", "pos:");
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return std::nullopt;
}

std::optional<TeeFilter> find_tee_filter(pid_t program_id, ino_t node_pipe_inode) {
  const auto read_link = [](pid_t process_id, const char* name) -> std::string {
    std::error_code error;
    return std::filesystem::read_symlink(fmt::format("/proc/{}/{}", process_id, name), error);
  };
  std::optional<TeeFilter> filter;
  for_each_numeric_entry("/proc", [&](pid_t process_id) {
    struct stat status {};
    if (read_link(process_id, "exe") == "/usr/bin/tee" &&
        read_link(process_id, "fd/0") == read_link(program_id, "fd/1") &&
        read_link(process_id, "fd/1") == fmt::format("pipe:[{}]", node_pipe_inode) &&
        read_link(process_id, "fd/4").empty() &&
        ::stat(fmt::format("/proc/{}/fd/3", process_id).c_str(), &status) == 0 &&
        S_ISREG(status.st_mode) &&
        read_field(fmt::format("/proc/{}/fdinfo/3", process_id), "flags:") == kTeeFileFlags) {
      filter = {process_id, read_link(process_id, "fd/3")};
    }
  });
  return filter;
}

std::string find_wrapper_remainder(pid_t command_id, pid_t program_id, pid_t tee_id) {
  for (const std::string name : {"ns/mnt", "ns/user", "root"}) {
    std::error_code error;
    if (std::getenv(kRestorePrefixVariable) == nullptr &&
        std::filesystem::read_symlink(fmt::format("/proc/{}/{}", program_id, name), error) !=
            std::filesystem::read_symlink("/proc/self/" + name, error)) {
      return fmt::format("the program has another /proc/self/{} than its node", name);
    }
  }
  for (pid_t child_id = program_id; child_id != command_id;) {
    const pid_t parent_id = get_parent_id(child_id);
    if (parent_id <= 1 || parent_id == ::getpid())
      return "its command is no ancestor of its program";
    if (const std::string epilogue = find_epilogue(parent_id, child_id, tee_id); !epilogue.empty())
      return fmt::format("{} {}", read_proc_line(parent_id, "comm"), epilogue);
    child_id = parent_id;
  }
  return {};
}

}  // namespace tidemark
