#include "restart/paths/subprocess_tracer.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <climits>
#include <csignal>
#include <cstring>

#include "common/subprocess.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// A child sends it to be traced, and with the sender 0 it ends the tracer.
// Real-time signals are queued, each with its sender.
constexpr int kAttachSignal = 40;
// The tracer answers getppid() with this argument by kAttachedResult.
constexpr long kAttachQuery = 0x7d37'7ace;
constexpr long kAttachedResult = -EISCONN;
// With this one, the tracer detaches the calling thread. That of a command first copies its changes
// to the address in the second argument, and exits unless the third one is set.
constexpr long kEndQuery = kAttachQuery + 1;
// With this one, the tracer records the path in the second argument as changed.
constexpr long kChangeQuery = kAttachQuery + 2;
// Only the tracer of a process that has finished its setup answers this one by kAttachedResult.
constexpr long kRankQuery = kAttachQuery + 3;
constexpr timespec kPollInterval{0, 100'000};

constexpr long kTraceOptions = PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK |
                               PTRACE_O_TRACECLONE | PTRACE_O_TRACEEXEC;
constexpr int kSystemCallStop = SIGTRAP | 0x80;
constexpr unsigned long kCodeSegment64 = 0x33;

// The stack grows down from the thread control block, which the stack protector and the dynamic
// loader access.
struct alignas(64) TracerMemory {
  std::array<std::byte, size_t{128} << 10> stack{};
  std::array<void*, 512> thread_control_block{};
  std::array<char, PATH_MAX> path{};
};

constinit TracerMemory tracer_memory;
constinit TracedChanges traced_changes;

// The new process has no exit signal, so only a wait with __WCLONE or __WALL reports it.
long clone_tracer(void (*function)(SubprocessTracer*), SubprocessTracer* argument) {
  void** const block = tracer_memory.thread_control_block.data();
  block[0] = block[2] = static_cast<void*>(block);
  long result = SYS_clone;
  register long child_id_address asm("r10") = 0;
  register void** thread_pointer asm("r8") = block;
  register auto* entry_point asm("r12") = function;
  register auto* entry_argument asm("r13") = argument;
  asm volatile(
      "syscall\n"
      "test %%rax, %%rax\n"
      "jnz 1f\n"
      "mov %%r13, %%rdi\n"
      "call *%%r12\n"
      "1:"
      : "+a"(result)
      : "D"(long{CLONE_VM | CLONE_SETTLS}), "S"(block), "d"(0L), "r"(child_id_address),
        "r"(thread_pointer), "r"(entry_point), "r"(entry_argument)
      : "rcx", "r11", "memory");
  return result;
}

// The tracer must keep no pipe, lock or directory of the rank, and not count as its subprocess.
void release_inherited_state() {
  call_kernel(SYS_prctl, PR_SET_NAME, kTracerProcessName);
  call_kernel(SYS_chdir, "/");
  rlimit limit{};
  call_kernel(SYS_prlimit64, 0, RLIMIT_LOCKS, nullptr, &limit);
  limit.rlim_cur = 0;
  call_kernel(SYS_prlimit64, 0, RLIMIT_LOCKS, &limit, nullptr);
  const KernelSignalAction default_action;
  call_kernel(SYS_rt_sigaction, SIGCHLD, &default_action, nullptr, sizeof default_action.mask);
  // The listing gets descriptor 0.
  call_kernel(SYS_close, 0);
  for_each_numeric_entry("/proc/self/fd", [](int descriptor) {
    if (descriptor != 0) call_kernel(SYS_close, descriptor);
  });
}

// Returns nothing if the path is unreadable. PTRACE_PEEKDATA needs no further permission.
std::optional<std::string_view> read_tracee_path(int thread_id, uintptr_t address) {
  std::array<char, PATH_MAX>& path = tracer_memory.path;
  if (address == 0) return "";
  for (size_t size = 0; size < path.size();) {
    std::array<char, sizeof(long)> word{};
    const size_t offset = (address + size) % word.size();
    if (call_kernel(SYS_ptrace, PTRACE_PEEKDATA, thread_id, address + size - offset, &word) != 0) {
      return std::nullopt;
    }
    for (const char character : std::span(word).subspan(offset)) {
      if (character == '\0' || size == path.size()) return std::string_view(path.data(), size);
      path[size++] = character;
    }
  }
  return std::string_view(path.data(), path.size());
}

// The tracer would wait for a traced server in such a mount, and that server for the tracer.
bool is_fuse_mount(int thread_id, long number, const SystemCallArguments& values) {
  if (number != SYS_mount && number != SYS_fsopen) return false;
  const auto type = read_tracee_path(thread_id, values[number == SYS_mount ? 2 : 0]);
  return type && type->starts_with("fuse");
}

bool is_stop_signal(int signal) {
  return signal == SIGSTOP || signal == SIGTSTP || signal == SIGTTIN || signal == SIGTTOU;
}

// It is false for a thread that was killed meanwhile.
bool is_in_trace_stop(int thread_id) {
  unsigned long message = 0;
  return call_kernel(SYS_ptrace, PTRACE_GETEVENTMSG, thread_id, 0, &message) == 0;
}

bool is_attached() { return call_kernel(SYS_getppid, kAttachQuery) == kAttachedResult; }

void record_change(int thread_id, int directory, std::string_view path, PathAccess access,
                   bool follows_link) {
  PathWalk walk(thread_id, directory, path, follows_link);
  while (const PathEntry* const entry = walk.find_next_entry()) {
    if (entry->is_target) traced_changes.add_entry(*entry, access);
  }
}

// The process has made no call that opens them.
void record_inherited_files(int process_id) {
  for_each_numeric_entry(FixedMessage("/proc/{}/fd", process_id).get_text(), [&](int descriptor) {
    struct stat link {};
    call_kernel(SYS_lstat, FixedMessage("/proc/{}/fd/{}", process_id, descriptor).get_text(),
                &link);
    if (descriptor < kFirstLibraryDescriptor && (link.st_mode & S_IWUSR) != 0)
      record_change(process_id, descriptor, "", PathAccess::update, /*follows_link=*/true);
  });
}

// Returns `update` if the call may create a lock file, and `replace` if its success leaves nothing
// of an earlier file at the path.
PathAccess get_recorded_access(long number, const SystemCallArguments& values, PathAccess access) {
  if (number == SYS_open || number == SYS_openat) {
    const long flags = values[number == SYS_open ? 1 : 2];
    if ((flags & (O_ACCMODE | O_TRUNC)) == O_RDONLY) return PathAccess::update;
    return (flags & O_EXCL) != 0 ? PathAccess::replace : access;
  }
  const bool creates_entry = number == SYS_renameat2 || number == SYS_link ||
                             number == SYS_linkat || number == SYS_symlink ||
                             number == SYS_symlinkat;
  return creates_entry ? PathAccess::replace : access;
}

// Whether an execution of the file gives privileges, which the kernel denies to a traced process.
bool is_privileged_program(int thread_id, const PathArgument& argument, std::string_view path) {
  if (call_kernel(SYS_geteuid) == 0 || call_kernel(SYS_prctl, PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0) == 1)
    return false;
  PathWalk walk(thread_id, argument.directory, path, argument.follows_link);
  while (const PathEntry* const entry = walk.find_next_entry()) {
    if (!entry->is_target || !S_ISREG(entry->status.st_mode)) continue;
    return (entry->status.st_mode & (S_ISUID | S_ISGID)) != 0 ||
           call_kernel(SYS_getxattr, entry->path.data(), "security.capability", nullptr, 0) > 0;
  }
  return false;
}

void record_finished_change(int thread_id, uintptr_t address) {
  const std::optional<std::string_view> path = read_tracee_path(thread_id, address);
  PathWalk walk(thread_id, AT_FDCWD, path.value_or(""), /*follows_link=*/false);
  while (const PathEntry* const entry = walk.find_next_entry()) {
    PathEntry earlier_entry = *entry;
    earlier_entry.status.st_ino = 0;
    if (entry->is_target) traced_changes.add_entry(earlier_entry, PathAccess::change);
  }
}

long send_attach_signal(int tracer_id, int thread_id) {
  siginfo_t info{};
  info.si_code = SI_QUEUE;
  info.si_pid = thread_id;
  return call_kernel(SYS_rt_sigqueueinfo, tracer_id, kAttachSignal, &info);
}

// Whether the process has this name, and is no zombie. A zombie has no tracees.
bool is_live_tracer(int process_id) {
  bool has_name = false;
  bool is_live = false;
  for_each_line(FixedMessage("/proc/{}/status", process_id).get_text(), [&](std::string_view line) {
    const std::string_view key = take_word(line);
    if (key == "Name:") has_name = take_word(line) == kTracerProcessName;
    if (key == "State:") is_live = take_word(line) != "Z";
  });
  return has_name && is_live;
}

void send_changes(int thread_id, uintptr_t address) {
  const std::span<std::byte> bytes = traced_changes.get_bytes();
  // The size is first, and must not be there without the entries.
  for (size_t offset = (bytes.size() + sizeof(long) - 1) / sizeof(long) * sizeof(long);
       offset != 0;) {
    offset -= sizeof(long);
    long word = 0;
    std::memcpy(&word, bytes.data() + offset, sizeof word);
    if (call_kernel(SYS_ptrace, PTRACE_POKEDATA, thread_id, address + offset, word) != 0) break;
  }
}

}  // namespace

TracedChanges& get_traced_changes() { return traced_changes; }

bool is_traced_by_rank() { return call_kernel(SYS_getppid, kRankQuery) == kAttachedResult; }

void SubprocessTracer::start_tracer(const PathClassifier* classifier, TraceScope scope) {
  classifier_ = classifier;
  // The tracer keeps this mask. A handler on this thread would wait forever below.
  const unsigned long all_signals = ~0UL;
  unsigned long previous_signals = 0;
  call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, &all_signals, &previous_signals, sizeof all_signals);
  ++expected_process_count_;
  while (is_ending_ && get_real_process_id() == parent_id_)
    call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
  if (!is_requested_.exchange(true)) {
    scope_ = scope;
    parent_id_ = get_real_process_id();
    const long result = clone_tracer(run_tracer, this);
    siginfo_t info{};
    while (tracer_id_ == 0) {
      if (result < 0 ||
          call_kernel(SYS_waitid, P_PID, result, &info, WEXITED | WNOHANG | __WALL, nullptr) != 0) {
        tracer_id_ = -1;
      }
      call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
    }
  }
  while (tracer_id_ == 0) call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
  call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &previous_signals, nullptr, sizeof all_signals);
}

void SubprocessTracer::end_idle_tracer(bool are_threads_suspended) {
  if (tracer_id_ <= 0 || get_real_process_id() != parent_id_) return;
  if (are_threads_suspended) expected_process_count_ = 0;
  // A handler on this thread would wait forever in start_tracer().
  const unsigned long all_signals = ~0UL;
  unsigned long previous_signals = 0;
  call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, &all_signals, &previous_signals, sizeof all_signals);
  // A later caller may have reaped the last subprocess after the tracer's answer to an earlier one.
  while (is_ending_.exchange(true)) call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
  if (const int tracer_id = tracer_id_; tracer_id > 0 && expected_process_count_ == 0) {
    is_end_requested_ = true;
    call_kernel(SYS_kill, tracer_id, SIGCHLD);
    for (siginfo_t info{}; is_end_requested_;) {
      const long result =
          call_kernel(SYS_waitid, P_PID, tracer_id, &info, WEXITED | WNOHANG | __WALL, nullptr);
      if (result != 0 || info.si_pid != 0) {
        // Any other exit leaves later subprocesses without a tracer.
        is_requested_ = tracer_id_ != 0;
        if (is_requested_) tracer_id_ = -1;
        attached_id_ = 0;
        is_end_requested_ = false;
      } else {
        call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
      }
    }
  }
  is_ending_ = false;
  call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &previous_signals, nullptr, sizeof all_signals);
}

void SubprocessTracer::attach_calling_process() {
  if (tracer_id_ <= 0) return;
  const int process_id = get_real_process_id();
  if (process_id == parent_id_ || attached_id_.exchange(process_id) == process_id) return;
  request_attachment(process_id);
}

void SubprocessTracer::attach_calling_thread() {
  if (tracer_id_ > 0) request_attachment(get_real_thread_id());
}

void SubprocessTracer::leave_command_trace(int tracer_id) {
  // In another PID namespace the ID is void, and the tracer has to end at once.
  if (read_status_field("Pid:", 10) == static_cast<unsigned>(get_real_process_id()) &&
      is_live_tracer(tracer_id)) {
    tracer_id_ = tracer_id;
    // An earlier process with the library has executed or started this program.
    if (read_status_field("TracerPid:", 10) != static_cast<unsigned>(tracer_id)) {
      call_kernel(SYS_getppid, kEndQuery, nullptr);
      attach_calling_thread();
    }
  }
  call_kernel(SYS_getppid, kEndQuery, traced_changes.get_bytes().data(), has_started() ? 1 : 0);
  // The tracer is a child of this process unless a wrapper has forked.
  siginfo_t info{};
  call_kernel(SYS_waitid, P_ALL, 0, &info, WEXITED | WNOHANG | __WCLONE, nullptr);
}

void SubprocessTracer::report_change(const char* path) {
  call_kernel(SYS_getppid, kChangeQuery, path);
}

void SubprocessTracer::end_command_trace() {
  const int tracer_id = tracer_id_.exchange(0);
  if (tracer_id <= 0) return;
  if (is_live_tracer(tracer_id) && send_attach_signal(tracer_id, 0) == 0) {
    while (is_live_tracer(tracer_id)) call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
  }
  siginfo_t info{};
  call_kernel(SYS_waitid, P_PID, tracer_id, &info, WEXITED | WNOHANG | __WCLONE, nullptr);
}

void SubprocessTracer::detach_calling_thread() {
  has_finished_setup_ = true;
  if (tracer_id_ <= 0) return;
  call_kernel(SYS_getppid, kEndQuery, nullptr);
  // The setup has forked, and its child continues as the rank.
  if (get_real_process_id() != parent_id_) reset_state();
}

void SubprocessTracer::request_attachment(int thread_id) {
  // The children of a traced process are traced too.
  if (is_attached()) return;
  // Under Yama, only an ancestor may attach by default.
  call_kernel(SYS_prctl, PR_SET_PTRACER, tracer_id_.load());
  if (!is_tracer_running()) return;
  if (send_attach_signal(tracer_id_, thread_id) != 0) {
    violation_ = FixedMessage("cannot be traced: the limit of pending signals is reached");
    has_violation_ = true;
  }
  while (!is_attached() && is_tracer_running()) call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
}

std::optional<FixedMessage> SubprocessTracer::find_violation() const {
  const int tracer_id = tracer_id_;
  if (tracer_id == 0 || is_tracer_running()) return std::nullopt;
  // Another thread may have ended that tracer meanwhile.
  if (const int next_id = tracer_id_; next_id >= 0 && next_id != tracer_id) return std::nullopt;
  return has_violation_ ? violation_ : FixedMessage("has no tracer for its paths");
}

void SubprocessTracer::reset_state() {
  is_requested_ = has_violation_ = is_ending_ = is_end_requested_ = false;
  has_untraced_subprocess_ = false;
  tracer_id_ = attached_id_ = expected_process_count_ = 0;
}

bool SubprocessTracer::is_tracer_running() const {
  char character = 0;
  // A zombie has no executable. The link is unreadable if the rank is not dumpable.
  return !has_violation_ && tracer_id_ > 0 &&
         call_kernel(SYS_readlinkat, AT_FDCWD,
                     FixedMessage("/proc/{}/exe", tracer_id_.load()).get_text(), &character, 1) > 0;
}

void SubprocessTracer::run_tracer(SubprocessTracer* tracer) {
  // The signal also arrives when only the creating thread exits.
  call_kernel(SYS_prctl, PR_SET_PDEATHSIG, SIGCHLD);
  release_inherited_state();
  tracer->tracer_id_ = get_real_process_id();
  tracer->serve_requests();
  while (true) call_kernel(SYS_exit, 0);
}

void SubprocessTracer::serve_requests() {
  const unsigned long signals = to_signal_bit(SIGCHLD) | to_signal_bit(kAttachSignal);
  while (call_kernel(SYS_getppid) == parent_id_) {
    siginfo_t info{};
    if (call_kernel(SYS_rt_sigtimedwait, &signals, &info, nullptr, sizeof signals) ==
        kAttachSignal) {
      if (info.si_pid == 0) return;
      record_inherited_files(info.si_pid);
      const long result = call_kernel(SYS_ptrace, PTRACE_SEIZE, info.si_pid, 0, kTraceOptions);
      const bool is_traced = call_kernel(SYS_ptrace, PTRACE_INTERRUPT, info.si_pid, 0, 0) == 0;
      if (!is_traced && result != 0 && result != -ESRCH) {
        exit_with_violation(FixedMessage("cannot be traced: ptrace() returns error {}", -result));
      }
      if (expected_process_count_ > 0) --expected_process_count_;
    }
    const bool is_end_requested = is_end_requested_;
    int wait_status = 0;
    const long thread_id = call_kernel(SYS_wait4, -1, &wait_status, WNOHANG | __WALL, nullptr);
    if (is_end_requested && thread_id == -ECHILD) {
      tracer_id_ = 0;
      return;
    }
    if (is_end_requested && thread_id == 0) is_end_requested_ = false;
    if (thread_id <= 0) continue;
    traced_changes.end_call(static_cast<int>(thread_id));
    if (WIFSTOPPED(wait_status)) handle_stop(static_cast<int>(thread_id), wait_status);
    // One SIGCHLD may stand for several events.
    call_kernel(SYS_kill, tracer_id_.load(), SIGCHLD);
  }
}

void SubprocessTracer::handle_stop(int thread_id, int wait_status) {
  const int signal = WSTOPSIG(wait_status);
  const int event = wait_status >> 16;
  if (event == PTRACE_EVENT_STOP && is_stop_signal(signal)) {
    call_kernel(SYS_ptrace, PTRACE_LISTEN, thread_id, 0, 0);
    return;
  }
  const bool has_forked = event >= PTRACE_EVENT_FORK && event <= PTRACE_EVENT_CLONE;
  if (has_forked && scope_ == TraceScope::subprocesses &&
      call_kernel(SYS_tgkill, parent_id_, thread_id, 0) == 0) {
    call_kernel(SYS_ptrace, PTRACE_DETACH, thread_id, 0, 0);
    return;
  }
  if (signal == kSystemCallStop) check_call(thread_id);
  // The kernel itself opens the interpreter of a script.
  if (event == PTRACE_EVENT_EXEC) {
    check_path(thread_id, AT_FDCWD, "/proc/self/exe", PathAccess::read, /*follows_link=*/true);
  }
  const bool is_delivery = event == 0 && signal != kSystemCallStop;
  call_kernel(SYS_ptrace, PTRACE_SYSCALL, thread_id, 0, is_delivery ? signal : 0);
}

void SubprocessTracer::check_call(int thread_id) {
  user_regs_struct registers{};
  if (call_kernel(SYS_ptrace, PTRACE_GETREGS, thread_id, 0, &registers) != 0) return;
  if (registers.cs != kCodeSegment64) {
    // ldd runs the 32-bit loader. An exit would discard the changes of all wrappers.
    if (scope_ == TraceScope::command) return;
    exit_with_violation(FixedMessage("is a 32-bit program"));
  }
  const auto number = static_cast<long>(registers.orig_rax);
  // Only the stop before a call has this value, or one after a call that has had no effect.
  if (static_cast<long>(registers.rax) != -ENOSYS) {
    const bool is_answered =
        registers.rdi == kAttachQuery || (registers.rdi == kRankQuery && has_finished_setup_);
    if (number != SYS_getppid || !is_answered) return;
    registers.rax = kAttachedResult;
    call_kernel(SYS_ptrace, PTRACE_SETREGS, thread_id, 0, &registers);
    return;
  }
  const SystemCallArguments values{
      static_cast<long>(registers.rdi), static_cast<long>(registers.rsi),
      static_cast<long>(registers.rdx), static_cast<long>(registers.r10),
      static_cast<long>(registers.r8),  static_cast<long>(registers.r9)};
  if (number == SYS_getppid && values[0] == kEndQuery) {
    if (scope_ == TraceScope::command && registers.rsi != 0) {
      send_changes(thread_id, registers.rsi);
      if (registers.rdx == 0) call_kernel(SYS_exit, 0);
    }
    if (call_kernel(SYS_tgkill, parent_id_, thread_id, 0) != 0) has_untraced_subprocess_ = true;
    call_kernel(SYS_ptrace, PTRACE_DETACH, thread_id, 0, 0);
    return;
  }
  if (number == SYS_getppid && values[0] == kChangeQuery)
    return record_finished_change(thread_id, registers.rsi);
  const PathClassifier* const classifier = classifier_;
  if (const int descriptor = find_written_descriptor(number, values);
      descriptor >= 0 && classifier != nullptr) {
    classifier->record_common_write(thread_id, descriptor);
  }
  const PathArguments arguments(number, values);
  // A wrapper may start a container, which usually has the host's files at the same paths.
  const bool needs_other_tracer =
      number == SYS_ptrace || (number == SYS_clone && (values[0] & CLONE_UNTRACED) != 0);
  if (scope_ == TraceScope::command ? needs_other_tracer || is_fuse_mount(thread_id, number, values)
                                    : arguments.is_opaque()) {
    exit_with_violation(FixedMessage("makes system call {}, whose paths are unknown", number));
  }
  for (const PathArgument& argument : arguments.get_paths()) {
    const bool is_execution = number == SYS_execve || number == SYS_execveat;
    const bool is_change = argument.access > PathAccess::create_directory;
    if (classifier == nullptr && !is_execution && !is_change) continue;
    const std::optional<std::string_view> path = read_tracee_path(thread_id, argument.address);
    if (!path && is_in_trace_stop(thread_id) && scope_ == TraceScope::subprocesses) {
      exit_with_violation(FixedMessage("passes an unreadable path to system call {}", number));
    }
    // The descriptor of a status call was checked when it was opened.
    if (!path || (path->empty() && argument.access == PathAccess::status)) continue;
    if (is_execution && is_privileged_program(thread_id, argument, *path))
      exit_with_violation(FixedMessage("executes {:.400}, which has privileges", *path));
    check_path(thread_id, argument.directory, *path, argument.access, argument.follows_link);
    if (!is_change) continue;
    traced_changes.begin_call(thread_id);
    record_change(thread_id, argument.directory, *path,
                  get_recorded_access(number, values, argument.access), argument.follows_link);
  }
}

void SubprocessTracer::check_path(int thread_id, int directory, std::string_view path,
                                  PathAccess access, bool follows_link) {
  const PathClassifier* const classifier = classifier_;
  if (classifier == nullptr) return;
  const auto violation = classifier->check_path(thread_id, directory, path, access, follows_link);
  if (violation && is_in_trace_stop(thread_id)) exit_with_violation(*violation);
}

// The exit detaches all subprocesses, which continue.
void SubprocessTracer::exit_with_violation(const FixedMessage& violation) {
  violation_ = violation;
  has_violation_ = true;
  while (true) call_kernel(SYS_exit, 0);
}

}  // namespace tidemark
