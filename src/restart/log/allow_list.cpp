#include "restart/log/allow_list.h"

#include <asm/prctl.h>
#include <fcntl.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <algorithm>

#include "restart/log/call_table.h"

namespace tidemark {
namespace {

using enum StateRule;

constexpr AllowedCall select_operation(const char* name, int number, uint32_t operation,
                                       StateRule rule) {
  const int index = number == SYS_madvise ? 2 : number == SYS_fcntl || number == SYS_ioctl ? 1 : 0;
  return {name, number, rule, index, UINT32_MAX, operation};
}

constexpr AllowedCall select_ioctl_type(const char* name, uint32_t type) {
  return {
      name, SYS_ioctl, external_effect, 1, _IOC_TYPEMASK << _IOC_TYPESHIFT, type << _IOC_TYPESHIFT};
}

#define TIDEMARK_CALL(name, rule) \
  AllowedCall { #name, SYS_##name, rule }
#define TIDEMARK_OPERATION(call, name, rule) select_operation(#name, SYS_##call, name, rule)

// An entry with a literal number is newer than the oldest supported kernel headers.
constexpr AllowedCall kAllowedCalls[] = {
    // Another thread that answers futex() has run, which thread_checks.h detects.
    TIDEMARK_CALL(futex, deterministic),
    AllowedCall{"mprotect", SYS_mprotect, deterministic, 2, PROT_WRITE, 0},
    TIDEMARK_CALL(sched_yield, deterministic),
    TIDEMARK_CALL(munmap, deterministic),
    TIDEMARK_CALL(brk, deterministic),
    TIDEMARK_CALL(rt_sigreturn, deterministic),
    TIDEMARK_CALL(umask, deterministic),
    TIDEMARK_CALL(exit, deterministic),
    TIDEMARK_CALL(exit_group, deterministic),
    TIDEMARK_CALL(set_robust_list, deterministic),
    TIDEMARK_CALL(rseq, deterministic),
    TIDEMARK_CALL(set_tid_address, deterministic),
    TIDEMARK_CALL(restart_syscall, deterministic),
    TIDEMARK_CALL(mbind, deterministic),
    TIDEMARK_OPERATION(madvise, MADV_WILLNEED, deterministic),
    TIDEMARK_OPERATION(madvise, MADV_DONTNEED, deterministic),
    TIDEMARK_OPERATION(madvise, MADV_FREE, deterministic),
    TIDEMARK_OPERATION(madvise, MADV_REMOVE, deterministic),
    select_operation("MADV_COLD", SYS_madvise, 20, deterministic),
    select_operation("MADV_PAGEOUT", SYS_madvise, 21, deterministic),
    select_operation("MADV_POPULATE_READ", SYS_madvise, 22, deterministic),
    select_operation("MADV_POPULATE_WRITE", SYS_madvise, 23, deterministic),
    select_operation("MADV_DONTNEED_LOCKED", SYS_madvise, 24, deterministic),
    select_operation("MADV_COLLAPSE", SYS_madvise, 25, deterministic),
    select_operation("MADV_GUARD_INSTALL", SYS_madvise, 102, deterministic),
    select_operation("MADV_GUARD_REMOVE", SYS_madvise, 103, deterministic),
    AllowedCall{"mprotect", SYS_mprotect, mapping_flag, 2, PROT_WRITE, PROT_WRITE},
    TIDEMARK_OPERATION(madvise, MADV_NORMAL, mapping_flag),
    TIDEMARK_OPERATION(madvise, MADV_RANDOM, mapping_flag),
    TIDEMARK_OPERATION(madvise, MADV_SEQUENTIAL, mapping_flag),
    TIDEMARK_OPERATION(madvise, MADV_DONTFORK, mapping_flag),
    TIDEMARK_OPERATION(madvise, MADV_DOFORK, mapping_flag),
    TIDEMARK_OPERATION(madvise, MADV_MERGEABLE, mapping_flag),
    TIDEMARK_OPERATION(madvise, MADV_UNMERGEABLE, mapping_flag),
    TIDEMARK_OPERATION(madvise, MADV_HUGEPAGE, mapping_flag),
    TIDEMARK_OPERATION(madvise, MADV_NOHUGEPAGE, mapping_flag),
    TIDEMARK_OPERATION(madvise, MADV_DONTDUMP, mapping_flag),
    TIDEMARK_OPERATION(madvise, MADV_DODUMP, mapping_flag),
    TIDEMARK_OPERATION(madvise, MADV_WIPEONFORK, mapping_flag),
    TIDEMARK_OPERATION(madvise, MADV_KEEPONFORK, mapping_flag),

    // State that a checkpoint restores.
    TIDEMARK_CALL(alarm, process_local),
    TIDEMARK_CALL(setitimer, process_local),
    TIDEMARK_CALL(timer_create, process_local),
    TIDEMARK_CALL(timer_settime, process_local),
    TIDEMARK_CALL(timer_delete, process_local),
    TIDEMARK_CALL(setpriority, process_local),
    TIDEMARK_CALL(sched_setattr, process_local),
    TIDEMARK_CALL(ioprio_set, process_local),
    TIDEMARK_CALL(setrlimit, process_local),
    TIDEMARK_CALL(personality, process_local),
    TIDEMARK_CALL(setsid, process_local),
    TIDEMARK_CALL(setpgid, process_local),
    TIDEMARK_CALL(mlock, process_local),
    TIDEMARK_CALL(mlock2, process_local),
    TIDEMARK_CALL(munlock, process_local),
    TIDEMARK_CALL(mlockall, process_local),
    TIDEMARK_CALL(munlockall, process_local),
    TIDEMARK_CALL(set_mempolicy, process_local),
    TIDEMARK_OPERATION(prctl, PR_SET_NAME, process_local),
    TIDEMARK_OPERATION(prctl, PR_SET_TIMERSLACK, process_local),
    TIDEMARK_OPERATION(prctl, PR_SET_CHILD_SUBREAPER, process_local),
    TIDEMARK_OPERATION(prctl, PR_SET_THP_DISABLE, process_local),
    TIDEMARK_OPERATION(prctl, PR_SET_DUMPABLE, process_local),
    TIDEMARK_OPERATION(prctl, PR_SET_NO_NEW_PRIVS, process_local),
    TIDEMARK_OPERATION(prctl, PR_SET_SECCOMP, process_local),
    TIDEMARK_OPERATION(seccomp, SECCOMP_SET_MODE_FILTER, process_local),
    TIDEMARK_OPERATION(arch_prctl, ARCH_SET_GS, process_local),
    TIDEMARK_OPERATION(arch_prctl, ARCH_SET_FS, process_local),
    TIDEMARK_OPERATION(arch_prctl, ARCH_SET_CPUID, process_local),
    select_operation("ARCH_REQ_XCOMP_PERM", SYS_arch_prctl, 0x1023, process_local),

    // Calls that affect only the speed, debuggers, or the end of a process whose node has ended.
    TIDEMARK_CALL(pause, process_local),
    TIDEMARK_CALL(sync, process_local),
    TIDEMARK_CALL(syncfs, process_local),
    TIDEMARK_CALL(msync, process_local),
    TIDEMARK_CALL(readahead, process_local),
    TIDEMARK_CALL(membarrier, process_local),
    TIDEMARK_CALL(migrate_pages, process_local),
    AllowedCall{"set_mempolicy_home_node", 450, process_local},
    TIDEMARK_OPERATION(prctl, PR_SET_PDEATHSIG, process_local),
    TIDEMARK_OPERATION(prctl, PR_SET_PTRACER, process_local),
    select_operation("PR_SET_VMA", SYS_prctl, 0x53564d41, process_local),
    TIDEMARK_OPERATION(prctl, PR_SET_SPECULATION_CTRL, process_local),
    TIDEMARK_OPERATION(prctl, PR_TASK_PERF_EVENTS_DISABLE, process_local),
    TIDEMARK_OPERATION(prctl, PR_TASK_PERF_EVENTS_ENABLE, process_local),

    // Queries of the process.
    TIDEMARK_CALL(getitimer, process_local),
    TIDEMARK_CALL(timer_gettime, process_local),
    TIDEMARK_CALL(timer_getoverrun, process_local),
    TIDEMARK_CALL(rt_sigpending, process_local),
    TIDEMARK_CALL(getpriority, process_local),
    TIDEMARK_CALL(sched_getattr, process_local),
    TIDEMARK_CALL(sched_rr_get_interval, process_local),
    TIDEMARK_CALL(sched_get_priority_min, process_local),
    TIDEMARK_CALL(sched_get_priority_max, process_local),
    TIDEMARK_CALL(ioprio_get, process_local),
    TIDEMARK_CALL(getrlimit, process_local),
    TIDEMARK_CALL(getpgid, process_local),
    TIDEMARK_CALL(getsid, process_local),
    TIDEMARK_CALL(getgroups, process_local),
    TIDEMARK_CALL(getresuid, process_local),
    TIDEMARK_CALL(getresgid, process_local),
    TIDEMARK_CALL(capget, process_local),
    TIDEMARK_CALL(getcpu, process_local),
    TIDEMARK_CALL(mincore, process_local),
    TIDEMARK_CALL(get_mempolicy, process_local),
    TIDEMARK_CALL(get_robust_list, process_local),
    TIDEMARK_OPERATION(prctl, PR_GET_NAME, process_local),
    TIDEMARK_OPERATION(prctl, PR_GET_TIMERSLACK, process_local),
    TIDEMARK_OPERATION(prctl, PR_GET_CHILD_SUBREAPER, process_local),
    TIDEMARK_OPERATION(prctl, PR_GET_THP_DISABLE, process_local),
    TIDEMARK_OPERATION(prctl, PR_GET_DUMPABLE, process_local),
    TIDEMARK_OPERATION(prctl, PR_GET_NO_NEW_PRIVS, process_local),
    TIDEMARK_OPERATION(prctl, PR_GET_SECCOMP, process_local),
    TIDEMARK_OPERATION(prctl, PR_GET_PDEATHSIG, process_local),
    TIDEMARK_OPERATION(prctl, PR_GET_SPECULATION_CTRL, process_local),
    TIDEMARK_OPERATION(prctl, PR_GET_TID_ADDRESS, process_local),
    TIDEMARK_OPERATION(prctl, PR_GET_TSC, process_local),
    TIDEMARK_OPERATION(prctl, PR_GET_KEEPCAPS, process_local),
    TIDEMARK_OPERATION(prctl, PR_GET_SECUREBITS, process_local),
    TIDEMARK_OPERATION(prctl, PR_CAPBSET_READ, process_local),
    select_operation("PR_GET_AUXV", SYS_prctl, 0x41555856, process_local),
    TIDEMARK_OPERATION(seccomp, SECCOMP_GET_ACTION_AVAIL, process_local),
    TIDEMARK_OPERATION(arch_prctl, ARCH_GET_GS, process_local),
    TIDEMARK_OPERATION(arch_prctl, ARCH_GET_FS, process_local),
    TIDEMARK_OPERATION(arch_prctl, ARCH_GET_CPUID, process_local),
    select_operation("ARCH_GET_XCOMP_SUPP", SYS_arch_prctl, 0x1021, process_local),
    select_operation("ARCH_GET_XCOMP_PERM", SYS_arch_prctl, 0x1022, process_local),

    TIDEMARK_CALL(poll, external_input),
    TIDEMARK_CALL(select, external_input),
    TIDEMARK_CALL(epoll_wait, external_input),
    TIDEMARK_CALL(epoll_ctl, external_input),
    TIDEMARK_CALL(timerfd_settime, external_input),
    TIDEMARK_CALL(timerfd_gettime, external_input),
    TIDEMARK_CALL(inotify_add_watch, external_input),
    TIDEMARK_CALL(inotify_rm_watch, external_input),
    TIDEMARK_CALL(getsockname, external_input),
    TIDEMARK_CALL(getpeername, external_input),
    TIDEMARK_CALL(getsockopt, external_input),
    TIDEMARK_CALL(setsockopt, external_input),
    TIDEMARK_CALL(move_pages, external_input),
    TIDEMARK_CALL(process_vm_readv, external_input),
    TIDEMARK_CALL(kcmp, external_input),
    TIDEMARK_CALL(name_to_handle_at, external_input),
    AllowedCall{"cachestat", 451, external_input},

    TIDEMARK_CALL(bind, external_effect),
    TIDEMARK_CALL(listen, external_effect),
    TIDEMARK_CALL(shutdown, external_effect),
    TIDEMARK_CALL(tee, external_effect),
    TIDEMARK_CALL(epoll_create, external_effect),
    TIDEMARK_CALL(eventfd, external_effect),
    TIDEMARK_CALL(signalfd, external_effect),
    TIDEMARK_CALL(inotify_init, external_effect),
    TIDEMARK_CALL(perf_event_open, external_effect),
    TIDEMARK_CALL(userfaultfd, external_effect),
    AllowedCall{"pidfd_open", 434, external_effect},
    AllowedCall{"pidfd_send_signal", 424, external_effect},
    TIDEMARK_CALL(io_destroy, external_effect),
    TIDEMARK_CALL(io_submit, external_effect),
    TIDEMARK_CALL(io_cancel, external_effect),
    TIDEMARK_CALL(io_getevents, external_effect),
    AllowedCall{"io_uring_enter", 426, external_effect},
    AllowedCall{"io_uring_register", 427, external_effect},
    TIDEMARK_OPERATION(fcntl, F_GETOWN, external_effect),
    TIDEMARK_OPERATION(fcntl, F_GETOWN_EX, external_effect),
    TIDEMARK_OPERATION(fcntl, F_GETSIG, external_effect),
    TIDEMARK_OPERATION(fcntl, F_GETLEASE, external_effect),
    TIDEMARK_OPERATION(fcntl, F_GET_SEALS, external_effect),
    TIDEMARK_OPERATION(fcntl, F_SETPIPE_SZ, external_effect),
    TIDEMARK_OPERATION(ioctl, TIOCSCTTY, unrestorable),
    TIDEMARK_OPERATION(ioctl, TIOCNOTTY, unrestorable),
    select_ioctl_type("terminal_ioctl", 'T'),
    select_ioctl_type("file_system_ioctl", 'f'),
    select_ioctl_type("xfs_ioctl", 'X'),
    select_ioctl_type("file_clone_ioctl", 0x94),
    select_ioctl_type("socket_ioctl", 0x89),
};

#undef TIDEMARK_CALL
#undef TIDEMARK_OPERATION

}  // namespace

std::span<const AllowedCall> get_allowed_calls() { return kAllowedCalls; }

const AllowedCall* find_allowed_call(long number, const SystemCallArguments& arguments) {
  const auto* const entry = std::ranges::find_if(kAllowedCalls, [&](const AllowedCall& call) {
    return call.number == number &&
           (arguments[call.selector_index] & call.selector_mask) == call.selector;
  });
  return entry != std::end(kAllowedCalls) ? entry : nullptr;
}

StateRule find_state_rule(long number, const SystemCallArguments& arguments) {
  // Without descriptors, these two are sleeps.
  if ((number == SYS_poll && arguments[1] == 0) || (number == SYS_select && arguments[0] == 0))
    return process_local;
  if (const AllowedCall* call = find_allowed_call(number, arguments)) return call->rule;
  if (number == SYS_fcntl || number == SYS_ioctl || find_call_description(number) == nullptr)
    return unrestorable;
  return external_effect;
}

}  // namespace tidemark
