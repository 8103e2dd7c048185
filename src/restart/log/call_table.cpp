#include "restart/log/call_table.h"

#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/time.h>
#include <sys/times.h>
#include <sys/utsname.h>

#include <array>

namespace tidemark {
namespace {

// These calls are newer than the oldest supported kernel headers.
constexpr int kClone3 = 435;
constexpr int kCloseRange = 436;
constexpr int kOpenAt2 = 437;
constexpr int kFileAccessAt2 = 439;
constexpr int kEpollWait2 = 441;
constexpr int kChangeModeAt2 = 452;
constexpr int kIoUringSetup = 425;
constexpr int kCallNumberLimit = 512;

constexpr int16_t kStatSize = sizeof(struct stat);
constexpr int16_t kStatxSize = 256;

// Builds one row of the table.
struct Row : CallDescription {
  constexpr Row(int number, const char* name, Treatment treatment, Effect effect = Effect::none)
      : CallDescription{number, name, treatment, effect} {}

  constexpr Row& add_descriptor() {
    has_descriptor = true;
    return *this;
  }
  constexpr Row& add_path(int8_t index) {
    path_index = index;
    return *this;
  }
  constexpr Row& add_buffer(int8_t index, int16_t size = kSizeInNextArgument) {
    buffer_index = index;
    buffer_size = size;
    return *this;
  }
  constexpr Row& add_vector() { return add_buffer(1, kVectorSizeInNextArgument); }
  constexpr Row& add_mask(int8_t index) {
    mask_index = index;
    return *this;
  }
};

#define TIDEMARK_CALL(name) SYS_##name, #name

using enum Treatment;

constexpr CallDescription kDescriptions[] = {
    // Descriptors. describe_call() refines ioctl, fcntl and the calls that open files.
    Row(TIDEMARK_CALL(read), input, Effect::read).add_descriptor().add_buffer(1),
    Row(TIDEMARK_CALL(readv), input, Effect::read).add_descriptor().add_vector(),
    Row(TIDEMARK_CALL(pread64), input).add_descriptor().add_buffer(1),
    Row(TIDEMARK_CALL(preadv), input).add_descriptor().add_vector(),
    Row(TIDEMARK_CALL(getdents), input, Effect::seek).add_descriptor().add_buffer(1),
    Row(TIDEMARK_CALL(getdents64), input, Effect::seek).add_descriptor().add_buffer(1),
    Row(TIDEMARK_CALL(lseek), input, Effect::seek).add_descriptor(),
    Row(TIDEMARK_CALL(write), output, Effect::write).add_descriptor().add_buffer(1),
    Row(TIDEMARK_CALL(writev), output, Effect::write).add_descriptor().add_vector(),
    Row(TIDEMARK_CALL(pwrite64), output, Effect::write).add_descriptor().add_buffer(1),
    Row(TIDEMARK_CALL(pwritev), output, Effect::write).add_descriptor().add_vector(),
    Row(TIDEMARK_CALL(ftruncate), output, Effect::resize).add_descriptor(),
    Row(TIDEMARK_CALL(fallocate), output, Effect::resize).add_descriptor(),
    Row(TIDEMARK_CALL(fchmod), output).add_descriptor(),
    Row(TIDEMARK_CALL(fchown), output).add_descriptor(),
    Row(TIDEMARK_CALL(fsync), input).add_descriptor(),
    Row(TIDEMARK_CALL(fdatasync), input).add_descriptor(),
    Row(TIDEMARK_CALL(fadvise64), input).add_descriptor(),
    Row(TIDEMARK_CALL(sync_file_range), input).add_descriptor(),
    Row(TIDEMARK_CALL(fgetxattr), input).add_descriptor().add_buffer(2),
    Row(TIDEMARK_CALL(flistxattr), input).add_descriptor().add_buffer(1),
    Row(TIDEMARK_CALL(fsetxattr), output).add_descriptor(),
    Row(TIDEMARK_CALL(fstat), input).add_descriptor().add_buffer(1, kStatSize),
    Row(TIDEMARK_CALL(fstatfs), input).add_descriptor().add_buffer(1, sizeof(struct statfs)),
    Row(TIDEMARK_CALL(flock), input, Effect::lock).add_descriptor(),
    Row(TIDEMARK_CALL(fcntl), input).add_descriptor(),
    Row(TIDEMARK_CALL(ioctl), input).add_descriptor(),
    Row(TIDEMARK_CALL(close), input, Effect::close).add_descriptor(),
    Row(TIDEMARK_CALL(dup), input, Effect::duplicate).add_descriptor(),
    Row(TIDEMARK_CALL(dup2), input, Effect::duplicate).add_descriptor(),
    Row(TIDEMARK_CALL(dup3), input, Effect::duplicate).add_descriptor(),
    Row(TIDEMARK_CALL(fchdir), input, Effect::set_attribute).add_descriptor(),
    // Libraries create these to probe the kernel, or a name service daemon that is usually absent.
    // A connection or a transfer is unreplayable.
    Row(TIDEMARK_CALL(eventfd2), input, Effect::open),
    Row(TIDEMARK_CALL(epoll_create1), input, Effect::open),
    Row(TIDEMARK_CALL(timerfd_create), input, Effect::open),
    Row(TIDEMARK_CALL(inotify_init1), input, Effect::open),
    Row(TIDEMARK_CALL(socket), input, Effect::open),
    Row(TIDEMARK_CALL(connect), input).add_descriptor(),

    // Paths.
    Row(TIDEMARK_CALL(open), input, Effect::open).add_path(0),
    Row(TIDEMARK_CALL(creat), input, Effect::open).add_path(0),
    Row(TIDEMARK_CALL(openat), input, Effect::open).add_descriptor().add_path(1),
    Row(TIDEMARK_CALL(stat), input).add_path(0).add_buffer(1, kStatSize),
    Row(TIDEMARK_CALL(lstat), input).add_path(0).add_buffer(1, kStatSize),
    Row(TIDEMARK_CALL(newfstatat), input).add_descriptor().add_path(1).add_buffer(2, kStatSize),
    Row(TIDEMARK_CALL(statx), input).add_descriptor().add_path(1).add_buffer(4, kStatxSize),
    Row(TIDEMARK_CALL(statfs), input).add_path(0).add_buffer(1, sizeof(struct statfs)),
    Row(TIDEMARK_CALL(access), input).add_path(0),
    Row(TIDEMARK_CALL(faccessat), input).add_descriptor().add_path(1),
    Row(kFileAccessAt2, "faccessat2", input).add_descriptor().add_path(1),
    Row(TIDEMARK_CALL(readlink), input).add_path(0).add_buffer(1),
    Row(TIDEMARK_CALL(readlinkat), input).add_descriptor().add_path(1).add_buffer(2),
    Row(TIDEMARK_CALL(getxattr), input).add_path(0).add_buffer(2),
    Row(TIDEMARK_CALL(lgetxattr), input).add_path(0).add_buffer(2),
    Row(TIDEMARK_CALL(listxattr), input).add_path(0).add_buffer(1),
    Row(TIDEMARK_CALL(llistxattr), input).add_path(0).add_buffer(1),
    Row(TIDEMARK_CALL(getcwd), input).add_buffer(0),
    Row(TIDEMARK_CALL(chdir), input, Effect::set_attribute).add_path(0),
    Row(TIDEMARK_CALL(mkdir), output, Effect::create_path).add_path(0),
    Row(TIDEMARK_CALL(mkdirat), output, Effect::create_path).add_descriptor().add_path(1),
    Row(TIDEMARK_CALL(link), output, Effect::create_path).add_path(1),
    Row(TIDEMARK_CALL(linkat), output, Effect::create_path).add_descriptor().add_path(3),
    Row(TIDEMARK_CALL(symlink), output, Effect::create_path).add_path(1),
    Row(TIDEMARK_CALL(symlinkat), output, Effect::create_path).add_path(2),
    Row(TIDEMARK_CALL(unlink), output, Effect::remove_path).add_path(0),
    Row(TIDEMARK_CALL(unlinkat), output, Effect::remove_path).add_descriptor().add_path(1),
    Row(TIDEMARK_CALL(rmdir), output, Effect::remove_path).add_path(0),
    Row(TIDEMARK_CALL(rename), output, Effect::remove_path).add_path(0),
    Row(TIDEMARK_CALL(renameat), output, Effect::remove_path).add_descriptor().add_path(1),
    Row(TIDEMARK_CALL(renameat2), output, Effect::remove_path).add_descriptor().add_path(1),
    // These outputs are idempotent.
    Row(TIDEMARK_CALL(truncate), output).add_path(0),
    Row(TIDEMARK_CALL(chmod), output).add_path(0),
    Row(TIDEMARK_CALL(fchmodat), output).add_descriptor().add_path(1),
    Row(kChangeModeAt2, "fchmodat2", output).add_descriptor().add_path(1),
    Row(TIDEMARK_CALL(chown), output).add_path(0),
    Row(TIDEMARK_CALL(lchown), output).add_path(0),
    Row(TIDEMARK_CALL(fchownat), output).add_descriptor().add_path(1),
    Row(TIDEMARK_CALL(utime), output).add_path(0),
    Row(TIDEMARK_CALL(utimes), output).add_path(0),
    Row(TIDEMARK_CALL(setxattr), output).add_path(0),
    Row(TIDEMARK_CALL(lsetxattr), output).add_path(0),
    Row(TIDEMARK_CALL(futimesat), output).add_descriptor().add_path(1),
    Row(TIDEMARK_CALL(utimensat), output).add_descriptor().add_path(1),

    // The machine and the process.
    Row(TIDEMARK_CALL(getrandom), input).add_buffer(0),
    Row(TIDEMARK_CALL(uname), input).add_buffer(0, sizeof(utsname)),
    Row(TIDEMARK_CALL(getrusage), hint).add_buffer(1, sizeof(rusage)),
    Row(TIDEMARK_CALL(times), hint).add_buffer(0, sizeof(tms)),
    Row(TIDEMARK_CALL(sysinfo), hint).add_buffer(0, sizeof(struct sysinfo)),
    Row(TIDEMARK_CALL(getppid), hint),
    Row(TIDEMARK_CALL(time), hint).add_buffer(0, sizeof(time_t)),
    Row(TIDEMARK_CALL(gettimeofday), hint).add_buffer(0, sizeof(timeval)),
    Row(TIDEMARK_CALL(clock_gettime), emulated),
    Row(TIDEMARK_CALL(clock_getres), hint).add_buffer(1, sizeof(timespec)),
    Row(TIDEMARK_CALL(getuid), hint),
    Row(TIDEMARK_CALL(geteuid), hint),
    Row(TIDEMARK_CALL(getgid), hint),
    Row(TIDEMARK_CALL(getegid), hint),
    Row(TIDEMARK_CALL(getpgrp), hint),
    Row(TIDEMARK_CALL(prlimit64), emulated),
    Row(TIDEMARK_CALL(mmap), memory),
    Row(TIDEMARK_CALL(mremap), memory),
    // Only a restored process traps it.
    Row(TIDEMARK_CALL(exit), emulated),
    Row(TIDEMARK_CALL(getpid), emulated),
    Row(TIDEMARK_CALL(gettid), emulated),
    Row(TIDEMARK_CALL(kill), emulated),
    Row(TIDEMARK_CALL(tkill), emulated),
    Row(TIDEMARK_CALL(tgkill), emulated),
    Row(TIDEMARK_CALL(rt_sigqueueinfo), emulated),
    Row(TIDEMARK_CALL(rt_tgsigqueueinfo), emulated),
    Row(TIDEMARK_CALL(sched_setaffinity), emulated),
    Row(TIDEMARK_CALL(sched_getaffinity), emulated),
    Row(TIDEMARK_CALL(sched_setparam), emulated),
    Row(TIDEMARK_CALL(sched_getparam), emulated),
    Row(TIDEMARK_CALL(sched_setscheduler), emulated),
    Row(TIDEMARK_CALL(sched_getscheduler), emulated),
    Row(TIDEMARK_CALL(nanosleep), emulated),
    Row(TIDEMARK_CALL(clock_nanosleep), emulated),
    Row(TIDEMARK_CALL(rt_sigprocmask), emulated),
    Row(TIDEMARK_CALL(rt_sigaction), emulated),
    Row(TIDEMARK_CALL(sigaltstack), emulated),
    Row(TIDEMARK_CALL(rt_sigsuspend), emulated).add_mask(0),
    Row(TIDEMARK_CALL(rt_sigtimedwait), emulated).add_mask(0),
    Row(TIDEMARK_CALL(ppoll), emulated).add_mask(3),
    Row(TIDEMARK_CALL(pselect6), emulated),
    Row(TIDEMARK_CALL(epoll_pwait), emulated).add_descriptor().add_mask(4),
    Row(kEpollWait2, "epoll_pwait2", emulated).add_descriptor().add_mask(4),
    Row(TIDEMARK_CALL(clone), clone),
    Row(kClone3, "clone3", clone),
    Row(TIDEMARK_CALL(fork), clone),
    Row(TIDEMARK_CALL(vfork), clone),

    Row(TIDEMARK_CALL(wait4), unreplayable),
    Row(TIDEMARK_CALL(waitid), unreplayable),
    Row(TIDEMARK_CALL(pipe), unreplayable),
    Row(TIDEMARK_CALL(pipe2), unreplayable),
    Row(TIDEMARK_CALL(socketpair), unreplayable),
    Row(TIDEMARK_CALL(accept), unreplayable).add_descriptor(),
    Row(TIDEMARK_CALL(accept4), unreplayable).add_descriptor(),
    Row(TIDEMARK_CALL(sendto), unreplayable).add_descriptor(),
    Row(TIDEMARK_CALL(sendmsg), unreplayable).add_descriptor(),
    Row(TIDEMARK_CALL(sendmmsg), unreplayable).add_descriptor(),
    Row(TIDEMARK_CALL(recvfrom), unreplayable).add_descriptor(),
    Row(TIDEMARK_CALL(recvmsg), unreplayable).add_descriptor(),
    Row(TIDEMARK_CALL(recvmmsg), unreplayable).add_descriptor(),
    Row(TIDEMARK_CALL(preadv2), unreplayable).add_descriptor(),
    Row(TIDEMARK_CALL(pwritev2), unreplayable).add_descriptor(),
    Row(TIDEMARK_CALL(sendfile), copy).add_descriptor(),
    Row(TIDEMARK_CALL(copy_file_range), copy).add_descriptor(),
    Row(TIDEMARK_CALL(splice), unreplayable).add_descriptor(),
    Row(TIDEMARK_CALL(vmsplice), unreplayable).add_descriptor(),
    Row(TIDEMARK_CALL(removexattr), unreplayable),
    Row(TIDEMARK_CALL(lremovexattr), unreplayable),
    Row(TIDEMARK_CALL(fremovexattr), unreplayable).add_descriptor(),
    Row(TIDEMARK_CALL(mknod), unreplayable),
    Row(TIDEMARK_CALL(mknodat), unreplayable),
    Row(TIDEMARK_CALL(signalfd4), unreplayable),
    Row(TIDEMARK_CALL(memfd_create), unreplayable),
    Row(TIDEMARK_CALL(io_setup), unreplayable),
    Row(kIoUringSetup, "io_uring_setup", unreplayable),
    Row(kCloseRange, "close_range", unreplayable),
    Row(kOpenAt2, "openat2", unreplayable),
    Row(TIDEMARK_CALL(process_vm_writev), unreplayable),
};

#undef TIDEMARK_CALL

constexpr auto kDescriptionsByNumber = [] {
  std::array<const CallDescription*, kCallNumberLimit> table{};
  for (const CallDescription& description : kDescriptions) table[description.number] = &description;
  return table;
}();

}  // namespace

std::span<const CallDescription> get_call_descriptions() { return kDescriptions; }

const CallDescription* find_call_description(long number) {
  return number >= 0 && number < kCallNumberLimit ? kDescriptionsByNumber[number] : nullptr;
}

}  // namespace tidemark
