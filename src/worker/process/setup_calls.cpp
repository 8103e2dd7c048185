#include "worker/process/setup_calls.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <csignal>

namespace tidemark {

#if defined(__x86_64__)
namespace {

constexpr long kFaccessat2 = 439;
// That of /dev/null, /dev/zero and /dev/urandom.
constexpr unsigned kMemoryDeviceMajor = 1;

constexpr std::array kCallsWithoutEffects = std::to_array<long>(
    {// Reads of files.
     SYS_read, SYS_readv, SYS_pread64, SYS_preadv, SYS_lseek, SYS_fadvise64, SYS_close, SYS_stat,
     SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx, SYS_statfs, SYS_fstatfs, SYS_access,
     SYS_faccessat, kFaccessat2, SYS_readlink, SYS_readlinkat, SYS_getdents64, SYS_getcwd,
     // The state of the process.
     SYS_chdir, SYS_fchdir, SYS_umask, SYS_brk, SYS_mmap, SYS_munmap, SYS_mprotect, SYS_mremap,
     SYS_madvise, SYS_futex, SYS_set_robust_list, SYS_get_mempolicy, SYS_set_mempolicy, SYS_exit,
     SYS_exit_group,
     // Queries and sleeps.
     SYS_getpid, SYS_gettid, SYS_getppid, SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid,
     SYS_uname, SYS_sysinfo, SYS_getrandom, SYS_getrlimit, SYS_getrusage, SYS_times, SYS_time,
     SYS_gettimeofday, SYS_clock_gettime, SYS_clock_getres, SYS_sched_getaffinity, SYS_sched_yield,
     SYS_waitid, SYS_nanosleep, SYS_clock_nanosleep});

// Language runtimes handle these to print a backtrace.
constexpr std::array kCoreDumpSignals{SIGQUIT, SIGILL,  SIGTRAP, SIGABRT, SIGBUS,
                                      SIGFPE,  SIGSEGV, SIGXCPU, SIGXFSZ};

template <class Values>
bool contains_value(const Values& values, long value) {
  return std::ranges::find(values, value) != values.end();
}

// A reader of a pipe or a device takes bytes from its successor.
bool is_read_only_open(long directory, long path, long flags,
                       long (*call_kernel_function)(long, const SystemCallArguments&)) {
  if ((flags & (O_ACCMODE | O_CREAT | O_TRUNC)) != O_RDONLY) return false;
  struct stat status {};
  if (call_kernel_function(SYS_newfstatat, {directory, path, to_system_call_argument(&status)}) !=
      0)
    return true;
  return S_ISREG(status.st_mode) || S_ISDIR(status.st_mode) ||
         (S_ISCHR(status.st_mode) && major(status.st_rdev) == kMemoryDeviceMajor);
}

// A handler could run inside tdm_init_worker, where no call is observed.
bool is_harmless_action(long signal, const KernelSignalAction* action) {
  if (action == nullptr || action->handler <= reinterpret_cast<unsigned long>(SIG_IGN)) return true;
  // The trap only stores the action of SIGSYS.
  if (signal == SIGSYS) return true;
  return contains_value(kCoreDumpSignals, signal) && (action->mask & to_signal_bit(SIGSYS)) == 0;
}

}  // namespace

bool is_free_of_effects(long number, const SystemCallArguments& arguments,
                        long (*call_kernel_function)(long, const SystemCallArguments&)) {
  // The kernel reads only the lower half of the arguments that are integers.
  const auto first = static_cast<int>(arguments[0]);
  const auto second = static_cast<int>(arguments[1]);
  switch (number) {
    case SYS_open:
      return is_read_only_open(AT_FDCWD, arguments[0], second, call_kernel_function);
    case SYS_openat:
      return is_read_only_open(first, arguments[1], arguments[2], call_kernel_function);
    case SYS_fcntl:
      return contains_value(std::array{F_GETFD, F_SETFD, F_GETFL, F_GETLK}, second);
    case SYS_ioctl:
      return second == TCGETS || second == TIOCGWINSZ;
    case SYS_prctl:
      return first == PR_CAPBSET_READ || first == PR_SET_NAME;
    case SYS_prlimit64:
      return first == 0;
    case SYS_rt_sigaction:
      return is_harmless_action(first, reinterpret_cast<const KernelSignalAction*>(arguments[1]));
    case SYS_rt_sigprocmask:
      // A trap is fatal while SIGSYS is blocked.
      return arguments[1] == 0 || first == SIG_UNBLOCK ||
             (*reinterpret_cast<const unsigned long*>(arguments[1]) & to_signal_bit(SIGSYS)) == 0;
    default:
      return contains_value(kCallsWithoutEffects, number);
  }
}
#else
bool is_free_of_effects(long /*number*/, const SystemCallArguments& /*arguments*/,
                        long (* /*call_kernel_function*/)(long, const SystemCallArguments&)) {
  return false;
}
#endif

}  // namespace tidemark
