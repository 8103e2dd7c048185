#include "node/wrappers/wrapper_probe.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <set>
#include <stdexcept>

#include "common/posix.h"
#include "node/wrappers/traced_process.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// These calls change nothing outside the calling process, read no file, and do not block.
constexpr long kProcessLocalCalls[] = {
    SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_sigaltstack, SYS_brk,
    SYS_munmap,       SYS_close,          SYS_dup,          SYS_dup2,        SYS_getrusage,
    SYS_getpid,       SYS_gettid,         SYS_getpgrp,      SYS_timer_delete};
constexpr uint64_t kProcessLocalCommands[] = {F_DUPFD, F_DUPFD_CLOEXEC, F_GETFD, F_SETFD, F_GETFL};
constexpr int kMaxCallCount = 1000;
constexpr size_t kMaxReadSize = 65536;

// How the wait of a wrapper ends.
struct Scenario {
  int child_status = 0;
  // The wrapper itself receives SIGTERM first, as when its machine shuts down.
  bool is_terminated = false;

  bool is_failure() const { return child_status != 0 || is_terminated; }
};

struct Outcome {
  // A verb phrase for the first call that may have an effect, which has not executed, or "".
  std::string effect;
  // It has written to its standard output, or to another standard error than the node's pipe.
  bool has_written_message = false;
  int wait_status = 0;
};

bool is_output_stream(int descriptor) {
  return descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO;
}

std::string describe_call(long number) {
  switch (number) {
    case SYS_clone:
    case SYS_vfork:
    case SYS_execve:
    case SYS_pipe2:
      return "runs a command";
    case SYS_write:
      return "writes output";
    case SYS_read:
    case SYS_lseek:
    case SYS_chdir:
    case SYS_openat:
    case SYS_stat:
    case SYS_newfstatat:
      return "uses a file or runs a command";
    default:
      return fmt::format("makes system call {}", number);
  }
}

// Returns why the copy could have an effect, or depend on the time, without a system call.
std::optional<std::string> isolate_memory(pid_t copy_id) {
  const FileDescriptor memory(::open(get_proc_path(copy_id, "mem").c_str(), O_WRONLY | O_CLOEXEC));
  std::optional<std::string> error;
  const bool is_readable =
      for_each_line(get_proc_path(copy_id, "maps").c_str(), [&](std::string_view line) {
        const auto begin = parse_integer<off_t>(take_word(line, "-"), 16);
        const auto end = parse_integer<off_t>(take_word(line), 16);
        const std::string_view permissions = take_word(line);
        if (permissions[1] == 'w' && permissions.ends_with('s'))
          error = "it has a writable shared mapping";
        if (!line.ends_with("[vdso]")) return;
        const std::string breakpoints(end - begin, '\xcc');
        if (::pwrite(memory.get(), breakpoints.data(), breakpoints.size(), begin) != end - begin)
          error = "/proc/PID/mem is not writable";
      });
  return is_readable ? error : "/proc/PID/maps is not readable";
}

// Runs one copy of a wrapper through a Scenario.
class ScenarioRun {
 public:
  ScenarioRun(SuspendedWaiter& original, const Ancestor& ancestor, Scenario scenario,
              const std::string& error_pipe)
      : original_(original),
        ancestor_(ancestor),
        scenario_(scenario),
        error_pipe_(error_pipe),
        copy_(original.create_copy()),
        child_statuses_{{ancestor.child_id, scenario.child_status}} {
    if (ancestor.tee_id != 0) child_statuses_[ancestor.tee_id] = 0;
  }
  ScenarioRun(const ScenarioRun&) = delete;
  ~ScenarioRun() { original_.destroy_copy(copy_); }

  // Throws std::runtime_error.
  Outcome run_copy() {
    if (const auto error = isolate_memory(copy_.get_process_id())) throw std::runtime_error(*error);
    if (scenario_.is_terminated) ::kill(copy_.get_process_id(), SIGTERM);
    for (int count = 0; count < kMaxCallCount && copy_.run_to_call_stop(registers_); ++count) {
      const auto number = static_cast<long>(registers_.orig_rax);
      if (const std::optional<int> status = find_final_status(number)) {
        outcome_.wait_status = *status;
        return outcome_;
      }
      if (prepare_local_call(number)) {
        if (!copy_.run_to_call_stop(registers_)) break;
        continue;
      }
      const std::optional<long> result = emulate_call(number);
      // The kernel skips the call with this number.
      registers_.orig_rax = -1;
      if (!copy_.set_registers(registers_)) break;
      if (!result) return {describe_call(number)};
      if (!copy_.run_to_call_stop(registers_)) break;
      registers_.rax = *result;
      if (!copy_.set_registers(registers_)) break;
    }
    if (!scenario_.is_terminated || copy_.get_fatal_signal() != SIGTERM)
      return {"reads a clock or keeps running"};
    outcome_.wait_status = W_EXITCODE(0, SIGTERM);
    return outcome_;
  }

 private:
  // Returns the copy's wait status if the call ends it.
  std::optional<int> find_final_status(long number) const {
    if (number == SYS_exit_group) return W_EXITCODE(registers_.rdi & 0xff, 0);
    if (number != SYS_kill && number != SYS_tgkill) return std::nullopt;
    const auto target_id = static_cast<pid_t>(registers_.rdi);
    const auto signal = static_cast<int>(number == SYS_kill ? registers_.rsi : registers_.rdx);
    if (target_id != copy_.get_process_id() && target_id != ancestor_.process.process_id)
      return std::nullopt;
    const auto caught_signals =
        parse_integer(read_proc_field(copy_.get_process_id(), "status", "SigCgt:"), 16);
    const bool is_fatal =
        signal == SIGKILL || (signal == SIGTERM && (caught_signals & 1U << (SIGTERM - 1)) == 0);
    return is_fatal ? std::optional(W_EXITCODE(0, signal)) : std::nullopt;
  }

  // Returns whether the call may execute.
  bool prepare_local_call(long number) {
    if (number == SYS_mmap) return (registers_.r10 & MAP_ANONYMOUS) != 0;
    if (number == SYS_fcntl) return std::ranges::count(kProcessLocalCommands, registers_.rsi) != 0;
    if (number == SYS_rt_sigsuspend) {
      uint64_t mask = 0;
      return !child_statuses_.empty() && copy_.read_memory(registers_.rdi, &mask, sizeof mask) &&
             (mask & 1U << (SIGCHLD - 1)) == 0 && ::kill(copy_.get_process_id(), SIGCHLD) == 0;
    }
    return std::ranges::count(kProcessLocalCalls, number) != 0;
  }

  std::optional<long> emulate_call(long number) {
    if (number == SYS_wait4) return emulate_wait();
    if (number == SYS_read) return emulate_script_read();
    if (number == SYS_ioctl && (registers_.rsi == TIOCGWINSZ || registers_.rsi == TCGETS))
      return -ENOTTY;
    // The C library then chooses a default size for the stream's buffer.
    if (is_descriptor_status(number) && is_output_stream(static_cast<int>(registers_.rdi)))
      return -EIO;
    return scenario_.is_failure() ? emulate_failure_call(number) : std::nullopt;
  }

  bool is_descriptor_status(long number) const {
    char first_character = 1;
    return number == SYS_fstat ||
           (number == SYS_newfstatat && copy_.read_memory(registers_.rsi, &first_character, 1) &&
            first_character == '\0');
  }

  // The calls with which a shell reports a failure, and with which `timeout` passes it on.
  std::optional<long> emulate_failure_call(long number) {
    const auto first_argument = static_cast<int>(registers_.rdi);
    switch (number) {
      case SYS_write: {
        if (!is_output_stream(first_argument)) return std::nullopt;
        const auto descriptor = read_descriptor(copy_.get_process_id(), first_argument);
        if (!descriptor) return -EBADF;
        outcome_.has_written_message |=
            descriptor->target != error_pipe_ && descriptor->target != "/dev/null";
        return static_cast<long>(registers_.rdx);
      }
      case SYS_openat:
        return is_locale_path(registers_.rsi) ? std::optional(-ENOENT) : std::nullopt;
      case SYS_kill:
        return first_argument == 0 || first_argument == ancestor_.child_id ? std::optional(0)
                                                                           : std::nullopt;
      case SYS_timer_create:
      case SYS_timer_settime:
        return 0;
      case SYS_prctl:
        return first_argument == PR_SET_DUMPABLE ? std::optional(0) : std::nullopt;
      default:
        return std::nullopt;
    }
  }

  // The translation of a message searches these directories.
  bool is_locale_path(uint64_t address) const {
    return std::ranges::any_of(
        std::initializer_list<std::string_view>{"/usr/share/locale", "/usr/lib/locale"},
        [&](std::string_view prefix) {
          std::string text(prefix.size(), '\0');
          return copy_.read_memory(address, text.data(), text.size()) && text == prefix;
        });
  }

  std::optional<long> emulate_wait() {
    const auto awaited_id = static_cast<pid_t>(registers_.rdi);
    if (awaited_id == -1 && child_statuses_.empty()) return -ECHILD;
    const auto child =
        awaited_id == -1 ? child_statuses_.begin() : child_statuses_.find(awaited_id);
    if (child == child_statuses_.end()) return std::nullopt;
    const auto [child_id, status] = *child;
    child_statuses_.erase(child);
    if (registers_.rsi != 0 && !copy_.write_memory(registers_.rsi, &status, sizeof status))
      return std::nullopt;
    return child_id;
  }

  // A shell reads its script from a descriptor that its commands do not inherit. The copy shares
  // the file offset with the original, so the read must not advance it.
  std::optional<long> emulate_script_read() {
    const auto number = static_cast<int>(registers_.rdi);
    const auto descriptor = read_descriptor(copy_.get_process_id(), number);
    if (!descriptor || descriptor->is_writable() || (descriptor->flags & O_CLOEXEC) == 0 ||
        !descriptor->target.starts_with('/') || descriptor->offset == 0) {
      return std::nullopt;
    }
    uint64_t& offset = read_offsets_.emplace(number, descriptor->offset).first->second;
    const std::string path = get_proc_path(copy_.get_process_id(), fmt::format("fd/{}", number));
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    std::vector<char> buffer(std::min<size_t>(registers_.rdx, kMaxReadSize));
    const long size = ::pread(file.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset));
    if (size < 0 || !copy_.write_memory(registers_.rsi, buffer.data(), size)) return std::nullopt;
    offset += size;
    return size;
  }

  SuspendedWaiter& original_;
  const Ancestor& ancestor_;
  const Scenario scenario_;
  const std::string& error_pipe_;
  Tracee copy_;
  user_regs_struct registers_{};
  // The children that the copy has not waited for.
  std::map<pid_t, int> child_statuses_;
  // By descriptor.
  std::map<int, uint64_t> read_offsets_;
  Outcome outcome_;
};

// The wait statuses with which the child of the next ancestor can end.
struct FailureStatuses {
  // After a kill of the program alone.
  std::set<int> kills{W_EXITCODE(0, SIGKILL), W_EXITCODE(0, SIGTERM)};
  // After the end of the node, which kills its own child and closes the program's channel.
  int node_exit = W_EXITCODE(EXIT_FAILURE, 0);
  // After SIGTERM to all processes.
  int termination = W_EXITCODE(0, SIGTERM);
};

// Returns the omitted work as a verb phrase, or "". Replaces `statuses` by the ancestor's own.
std::string probe_ancestor(SuspendedWaiter& original, const Ancestor& ancestor,
                           const std::string& error_pipe, FailureStatuses& statuses,
                           ProbeResult& result) {
  const auto run_scenario = [&](Scenario scenario) {
    return ScenarioRun(original, ancestor, scenario, error_pipe).run_copy();
  };
  const auto describe_effect = [](const Outcome& outcome, std::string_view event) {
    return fmt::format("{} after {}", outcome.effect.empty() ? "writes output" : outcome.effect,
                       event);
  };
  Outcome outcome = run_scenario({});
  if (outcome.effect.empty() && outcome.wait_status != 0) outcome.effect = "fails";
  if (!outcome.effect.empty()) return describe_effect(outcome, "the program");

  outcome = run_scenario({statuses.termination, /*is_terminated=*/true});
  if (!outcome.effect.empty() || outcome.has_written_message)
    return describe_effect(outcome, "SIGTERM");
  statuses.termination = outcome.wait_status;

  if (ancestor.process.parent_id != ::getpid()) {
    outcome = run_scenario({statuses.node_exit});
    if (!outcome.effect.empty() || outcome.has_written_message)
      return describe_effect(outcome, "a failure of the program");
    statuses.node_exit = outcome.wait_status;
  }
  for (const int child_status : std::exchange(statuses.kills, {})) {
    outcome = run_scenario({child_status});
    if (!outcome.effect.empty()) return describe_effect(outcome, "a failure of the program");
    if (outcome.has_written_message) result.reporting_ancestor = ancestor.process.name;
    statuses.kills.insert(outcome.wait_status);
  }
  return {};
}

}  // namespace

std::optional<ProbeResult> probe_ancestors(const std::vector<Ancestor>& ancestors,
                                           const std::string& error_pipe) {
  ProbeResult result;
  FailureStatuses statuses;
  for (const Ancestor& ancestor : ancestors) {
    std::string work;
    try {
      SuspendedWaiter original(ancestor.process.process_id);
      if (!original.is_waiting()) return std::nullopt;
      work = probe_ancestor(original, ancestor, error_pipe, statuses, result);
    } catch (const std::runtime_error& error) {
      work = fmt::format("cannot be examined ({})", error.what());
    }
    if (!work.empty()) return ProbeResult{fmt::format("{} {}", ancestor.process.name, work)};
  }
  return result;
}

}  // namespace tidemark
