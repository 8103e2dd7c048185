// Makes each call of the allow list. tests/restart_calls/allow_list_test.cpp requires that every
// entry's name appears here. Every second step prints the state that a checkpoint must restore.
#include <asm/prctl.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/fs.h>
#include <linux/seccomp.h>
#include <linux/sockios.h>
#include <sched.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#include "feature.h"

enum { kPageSize = 4096, kNoDescriptor = -1 };

// The kernel's headers may lack these.
enum {
  SYS_pidfd_send_signal_ = 424,
  SYS_io_uring_enter_ = 426,
  SYS_io_uring_register_ = 427,
  SYS_pidfd_open_ = 434,
  SYS_set_mempolicy_home_node_ = 450,
  SYS_cachestat_ = 451,
};

static long buffer[64];
static char* pages;
static int timer_id;

static long make_call(const char* name, const long* words) {
  (void)name;
  memset(buffer, 0, sizeof buffer);
  const long result = syscall(words[0], words[1], words[2], words[3], words[4], words[5], words[6]);
  return result < 0 ? -errno : result;
}

// `size` bytes of `buffer` are part of the result.
static void print_call(const char* name, size_t size, const long* words) {
  const long result = make_call(name, words);
  printf("rank %d %s %ld ", tdm_get_rank(), name, result);
  for (size_t index = 0; index < size; ++index) printf("%02x", ((unsigned char*)buffer)[index]);
  putchar('\n');
}

#define WORDS(...) ((const long[7]){__VA_ARGS__})
#define CALL(name, ...) make_call(#name, WORDS(SYS_##name, __VA_ARGS__))
#define PRINT(name, size, ...) print_call(#name, size, WORDS(SYS_##name, __VA_ARGS__))
// For an operation of prctl() or a similar call.
#define SET(call, name, ...) make_call(#name, WORDS(SYS_##call, name, __VA_ARGS__))
#define GET(call, name, size, ...) print_call(#name, size, WORDS(SYS_##call, name, __VA_ARGS__))
#define BUFFER ((long)buffer)

static void change_restored_state(void) {
  CALL(umask, 027);
  CALL(alarm, 0);
  CALL(setitimer, ITIMER_VIRTUAL, (long)&(struct itimerval){{900, 0}, {900, 0}});
  CALL(timer_create, CLOCK_MONOTONIC, 0, (long)&timer_id);
  CALL(timer_delete, timer_id);
  CALL(timer_create, CLOCK_MONOTONIC, 0, (long)&timer_id);
  CALL(timer_settime, timer_id, 0, (long)&(struct itimerspec){{900, 0}, {900, 0}});
  CALL(sched_setattr, 0, (long)(unsigned[14]){48, SCHED_BATCH, 0, 0, 19});
  CALL(setpriority, PRIO_PROCESS, 0, 19);
  CALL(ioprio_set, 1, 0, 2 << 13 | 6);
  CALL(setrlimit, RLIMIT_MSGQUEUE, (long)&(struct rlimit){4000, 5000});
  CALL(personality, CALL(personality, 0xffffffff) | STICKY_TIMEOUTS);
  CALL(setsid, 0);
  CALL(setpgid, 0, 0);
  CALL(mlockall, 0);
  CALL(munlockall, 0);
  CALL(mlock, (long)pages, kPageSize);
  CALL(munlock, (long)pages, kPageSize);
  CALL(mlock2, (long)pages, kPageSize, MLOCK_ONFAULT);
  CALL(set_mempolicy, 3, (long)&(long){1}, 2);
  SET(prctl, PR_SET_NAME, (long)"renamed");
  SET(prctl, PR_SET_TIMERSLACK, 70000);
  SET(prctl, PR_SET_CHILD_SUBREAPER, 1);
  SET(prctl, PR_SET_THP_DISABLE, 1);
  SET(prctl, PR_SET_NO_NEW_PRIVS, 1);
  SET(prctl, PR_SET_DUMPABLE, 1);
  struct sock_filter allow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
  SET(prctl, PR_SET_SECCOMP, SECCOMP_MODE_FILTER, (long)&(struct sock_fprog){1, &allow});
  SET(seccomp, SECCOMP_SET_MODE_FILTER, 0, (long)&(struct sock_fprog){1, &allow});
  SET(arch_prctl, ARCH_SET_GS, 0x12340000);
  SET(arch_prctl, ARCH_GET_FS, BUFFER);
  SET(arch_prctl, ARCH_SET_FS, buffer[0]);
  SET(arch_prctl, ARCH_SET_CPUID, 1);
  make_call("ARCH_REQ_XCOMP_PERM", WORDS(SYS_arch_prctl, 0x1023, 18));
}

static void print_restored_state(void) {
  const long mask = CALL(umask, 0);
  PRINT(umask, 0, mask);
  printf("rank %d umask %lo\n", tdm_get_rank(), mask);
  PRINT(getitimer, sizeof(struct timeval), ITIMER_VIRTUAL, BUFFER);
  PRINT(timer_gettime, sizeof(struct timespec), timer_id, BUFFER);
  PRINT(timer_getoverrun, 0, timer_id);
  PRINT(rt_sigpending, 8, BUFFER, 8);
  PRINT(getpriority, 0, PRIO_PROCESS, 0);
  PRINT(sched_getattr, 24, 0, BUFFER, 48);
  PRINT(sched_get_priority_min, 0, SCHED_FIFO);
  PRINT(sched_get_priority_max, 0, SCHED_FIFO);
  PRINT(ioprio_get, 0, 1, 0);
  PRINT(getrlimit, 16, RLIMIT_MSGQUEUE, BUFFER);
  PRINT(personality, 0, 0xffffffff);
  PRINT(getgroups, 16, 64, BUFFER);
  PRINT(getresuid, 24, BUFFER, BUFFER + 8, BUFFER + 16);
  PRINT(getresgid, 24, BUFFER, BUFFER + 8, BUFFER + 16);
  PRINT(capget, 24, (long)&(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3, 0},
        BUFFER);
  PRINT(get_mempolicy, 4, BUFFER);
  GET(prctl, PR_GET_NAME, 16, BUFFER);
  GET(prctl, PR_GET_TIMERSLACK, 0, 0);
  GET(prctl, PR_GET_CHILD_SUBREAPER, 4, BUFFER);
  GET(prctl, PR_GET_THP_DISABLE, 0, 0);
  GET(prctl, PR_GET_DUMPABLE, 0, 0);
  GET(prctl, PR_GET_NO_NEW_PRIVS, 0, 0);
  GET(prctl, PR_GET_SECCOMP, 0, 0);
  GET(prctl, PR_GET_KEEPCAPS, 0, 0);
  GET(prctl, PR_GET_SECUREBITS, 0, 0);
  GET(prctl, PR_CAPBSET_READ, 0, CAP_KILL);
  GET(seccomp, SECCOMP_GET_ACTION_AVAIL, 0, 0, (long)&(int){SECCOMP_RET_ALLOW});
  GET(arch_prctl, ARCH_GET_GS, 8, BUFFER);
  GET(arch_prctl, ARCH_GET_CPUID, 0, 0);
  print_call("ARCH_GET_XCOMP_SUPP", 8, WORDS(SYS_arch_prctl, 0x1021, BUFFER));
  print_call("ARCH_GET_XCOMP_PERM", 8, WORDS(SYS_arch_prctl, 0x1022, BUFFER));
  printf("rank %d leads %d %d\n", tdm_get_rank(), CALL(getpgid, 0) == getpid(),
         CALL(getsid, 0) == getpid());
}

// Their results depend on the host, the addresses or the moment. Every program makes these calls
// too: "futex", "brk", "rt_sigreturn", "exit", "exit_group", "set_robust_list", "rseq",
// "set_tid_address" and "restart_syscall". "sync" equals syncfs() for each file system.
static void make_calls_without_effect(void) {
  char* const page = mmap(NULL, kPageSize, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const long address = (long)page;
  CALL(mprotect, address, kPageSize, PROT_READ | PROT_WRITE);
  CALL(mbind, address, kPageSize, 1);
  make_call("set_mempolicy_home_node", WORDS(SYS_set_mempolicy_home_node_, address, kPageSize));
  static const struct {
    const char* name;
    int value;
  } kAdvice[] = {
      {"MADV_WILLNEED", 3},       {"MADV_DONTNEED", 4},        {"MADV_FREE", 8},
      {"MADV_REMOVE", 9},         {"MADV_COLD", 20},           {"MADV_PAGEOUT", 21},
      {"MADV_POPULATE_READ", 22}, {"MADV_POPULATE_WRITE", 23}, {"MADV_DONTNEED_LOCKED", 24},
      {"MADV_COLLAPSE", 25},      {"MADV_GUARD_INSTALL", 102}, {"MADV_GUARD_REMOVE", 103}};
  for (size_t index = 0; index < sizeof kAdvice / sizeof *kAdvice; ++index)
    make_call(kAdvice[index].name, WORDS(SYS_madvise, address, kPageSize, kAdvice[index].value));
  make_call("PR_SET_VMA", WORDS(SYS_prctl, 0x53564d41, 0, address, kPageSize, (long)"name"));
  CALL(msync, address, kPageSize, MS_ASYNC);
  CALL(mincore, address, kPageSize, BUFFER);
  CALL(munmap, address, kPageSize);
  CALL(sched_yield, 0);
  CALL(syncfs, kNoDescriptor);
  CALL(readahead, kNoDescriptor);
  CALL(membarrier, 0);
  CALL(migrate_pages, 0);
  CALL(sched_rr_get_interval, 0, BUFFER);
  CALL(getcpu, BUFFER);
  CALL(get_robust_list, 0, BUFFER, BUFFER + 8);
  SET(prctl, PR_SET_PDEATHSIG, SIGKILL);
  SET(prctl, PR_GET_PDEATHSIG, BUFFER);
  SET(prctl, PR_SET_PTRACER, 0);
  SET(prctl, PR_SET_SPECULATION_CTRL, PR_SPEC_STORE_BYPASS, PR_SPEC_ENABLE);
  SET(prctl, PR_GET_SPECULATION_CTRL, PR_SPEC_STORE_BYPASS);
  SET(prctl, PR_TASK_PERF_EVENTS_DISABLE, 0);
  SET(prctl, PR_TASK_PERF_EVENTS_ENABLE, 0);
  SET(prctl, PR_GET_TID_ADDRESS, BUFFER);
  SET(prctl, PR_GET_TSC, BUFFER);
  make_call("PR_GET_AUXV", WORDS(SYS_prctl, 0x41555856, BUFFER, sizeof buffer));
}

// None of them leaves an object behind, so the next commit protects the rank again.
static void make_external_calls(void) {
#define FAIL(name) CALL(name, kNoDescriptor)
#define FAIL_NEW(name) make_call(#name, WORDS(SYS_##name##_, kNoDescriptor))
  CALL(poll, (long)&(int[2]){kNoDescriptor, 0}, 1, 0);
  CALL(select, 1, 0, 0, 0, (long)&(struct timeval){0, 0});
  FAIL(epoll_wait), FAIL(epoll_ctl), FAIL(timerfd_settime), FAIL(timerfd_gettime);
  FAIL(inotify_add_watch), FAIL(inotify_rm_watch), FAIL(getsockname), FAIL(getpeername);
  FAIL(getsockopt), FAIL(setsockopt), FAIL(bind), FAIL(listen), FAIL(shutdown), FAIL(tee);
  FAIL(name_to_handle_at);
  FAIL(io_destroy), FAIL(io_submit), FAIL(io_cancel), FAIL(io_getevents);
  FAIL(perf_event_open), FAIL(userfaultfd), FAIL(kcmp), FAIL(signalfd);
  FAIL_NEW(cachestat), FAIL_NEW(pidfd_open), FAIL_NEW(pidfd_send_signal);
  FAIL_NEW(io_uring_enter), FAIL_NEW(io_uring_register);
  CALL(move_pages, 0), CALL(process_vm_readv, getpid());
  close((int)CALL(epoll_create, 1));
  close((int)CALL(eventfd, 0));
  close((int)CALL(inotify_init, 0));
  const int descriptor = open(".", O_RDONLY);
#define CONTROL(name) make_call(#name, WORDS(SYS_fcntl, descriptor, name, BUFFER))
  CONTROL(F_GETOWN), CONTROL(F_GETOWN_EX), CONTROL(F_GETSIG), CONTROL(F_GETLEASE);
  CONTROL(F_GET_SEALS), CONTROL(F_SETPIPE_SZ);
  make_call("terminal_ioctl", WORDS(SYS_ioctl, descriptor, FIOQSIZE, BUFFER));
  make_call("file_system_ioctl", WORDS(SYS_ioctl, descriptor, FS_IOC_GETFLAGS, BUFFER));
  make_call("xfs_ioctl", WORDS(SYS_ioctl, descriptor, FS_IOC_FSGETXATTR, BUFFER));
  make_call("file_clone_ioctl", WORDS(SYS_ioctl, descriptor, FICLONE, kNoDescriptor));
  make_call("socket_ioctl", WORDS(SYS_ioctl, descriptor, SIOCGIFCONF, BUFFER));
  close(descriptor);
}

// Each page gets one flag, and the last one gets and loses each.
static const struct {
  const char* name;
  int advice;
  const char* reverse_name;
  int reverse_advice;
  const char* flag;
} kFlags[] = {{"MADV_RANDOM", MADV_RANDOM, "MADV_NORMAL", MADV_NORMAL, " rr"},
              {"MADV_SEQUENTIAL", MADV_SEQUENTIAL, "MADV_NORMAL", MADV_NORMAL, " sr"},
              {"MADV_DONTFORK", MADV_DONTFORK, "MADV_DOFORK", MADV_DOFORK, " dc"},
              {"MADV_MERGEABLE", MADV_MERGEABLE, "MADV_UNMERGEABLE", MADV_UNMERGEABLE, " mg"},
              {"MADV_HUGEPAGE", MADV_HUGEPAGE, "MADV_NOHUGEPAGE", MADV_NOHUGEPAGE, " hg"},
              {"MADV_DONTDUMP", MADV_DONTDUMP, "MADV_DODUMP", MADV_DODUMP, " dd"},
              {"MADV_WIPEONFORK", MADV_WIPEONFORK, "MADV_KEEPONFORK", MADV_KEEPONFORK, " wf"}};
enum { kFlagCount = sizeof kFlags / sizeof *kFlags, kPageCount = kFlagCount + 2 };

static void change_mapping_flags(void) {
  char* const last_page = pages + (size_t)(kPageCount - 1) * kPageSize;
  for (size_t index = 0; index < kFlagCount; ++index) {
    madvise(pages + (index + 1) * kPageSize, kPageSize, kFlags[index].advice);
    madvise(last_page, kPageSize, kFlags[index].advice);
    madvise(last_page, kPageSize, kFlags[index].reverse_advice);
  }
}

static void print_mapping_flags(void) {
  FILE* file = fopen("/proc/self/smaps", "r");
  REQUIRE(file != NULL);
  size_t page_index = kPageCount;
  for (char line[4096]; fgets(line, sizeof line, file) != NULL;) {
    char* separator;
    const size_t begin = strtoul(line, &separator, 16);
    if (*separator == '-') page_index = (begin - (size_t)pages) / kPageSize;
    if (page_index >= kPageCount || strncmp(line, "VmFlags:", 8) != 0) continue;
    printf("rank %d page %zu: %d %d", tdm_get_rank(), page_index, strstr(line, " lf") != NULL,
           strstr(line, " nh") != NULL);
    for (size_t index = 0; index < kFlagCount; ++index)
      printf(" %d", strstr(line, kFlags[index].flag) != NULL);
    putchar('\n');
  }
  fclose(file);
}

static void ignore_signal(int signal_number) { (void)signal_number; }

void prepare_process(void) {
  pages = mmap(NULL, (size_t)kPageCount * kPageSize, PROT_READ | PROT_WRITE,
               MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (is_variant("before_init")) change_mapping_flags(), change_restored_state();
}

void start_rank(void) {
  signal(SIGALRM, ignore_signal);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
  CALL(pause, 0);
  alarm(0);
  if (!is_variant("before_init")) change_mapping_flags(), change_restored_state();
  make_calls_without_effect();
  make_external_calls();
  tdm_wait_barrier();
}

int run_step(int step) {
  if (step % 2 == 0) print_restored_state(), print_mapping_flags();
  return 0;
}
