#include "restart/paths/path_arguments.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>

#include <algorithm>

namespace tidemark {
namespace {

// These calls are newer than the oldest supported kernel headers.
constexpr int kIoUringSetup = 425;
constexpr int kOpenTree = 428;
constexpr int kMoveMount = 429;
constexpr int kOpenAt2 = 437;
constexpr int kCopyProcessDescriptor = 438;
constexpr int kFileAccessAt2 = 439;
constexpr int kChangeModeAt2 = 452;
constexpr int kLastKnownCall = 462;

constexpr int kOpaqueCalls[] = {SYS_chroot,
                                SYS_pivot_root,
                                SYS_mount,
                                SYS_umount2,
                                SYS_setns,
                                SYS_ptrace,
                                SYS_uselib,
                                SYS_open_by_handle_at,
                                kIoUringSetup,
                                kOpenTree,
                                kMoveMount,
                                kOpenAt2,
                                kCopyProcessDescriptor};

constexpr int8_t kNoIndex = -1;

enum class LinkRule : uint8_t {
  follow,
  no_follow,
  // The argument at `flags_index` may have AT_SYMLINK_NOFOLLOW, or AT_SYMLINK_FOLLOW.
  follow_by_default,
  follow_on_request,
};

struct PathRow {
  int number = 0;
  int8_t directory_index = kNoIndex;
  int8_t path_index = kNoIndex;
  PathAccess access = PathAccess::status;
  LinkRule link_rule = LinkRule::follow;
  int8_t flags_index = kNoIndex;
};

using enum PathAccess;
using enum LinkRule;

// A call has one row for each of its paths.
constexpr PathRow kPathRows[] = {
    {SYS_stat, kNoIndex, 0, status},
    {SYS_lstat, kNoIndex, 0, status, no_follow},
    {SYS_newfstatat, 0, 1, status, follow_by_default, 3},
    {SYS_statx, 0, 1, status, follow_by_default, 2},
    {SYS_statfs, kNoIndex, 0, status},
    {SYS_access, kNoIndex, 0, status},
    {SYS_faccessat, 0, 1, status},
    {kFileAccessAt2, 0, 1, status, follow_by_default, 3},
    {SYS_readlink, kNoIndex, 0, status, no_follow},
    {SYS_readlinkat, 0, 1, status, no_follow},
    {SYS_getxattr, kNoIndex, 0, status},
    {SYS_lgetxattr, kNoIndex, 0, status, no_follow},
    {SYS_listxattr, kNoIndex, 0, status},
    {SYS_llistxattr, kNoIndex, 0, status, no_follow},
    {SYS_chdir, kNoIndex, 0, status},
    {SYS_name_to_handle_at, 0, 1, status, follow_on_request, 4},
    {SYS_inotify_add_watch, kNoIndex, 1, list},
    {SYS_fanotify_mark, 3, 4, list},
    {SYS_getdents, 0, kNoIndex, list},
    {SYS_getdents64, 0, kNoIndex, list},
    {SYS_execve, kNoIndex, 0, read},
    {SYS_execveat, 0, 1, read, follow_by_default, 4},
    {SYS_mkdir, kNoIndex, 0, create_directory, no_follow},
    {SYS_mkdirat, 0, 1, create_directory, no_follow},
    {SYS_mknod, kNoIndex, 0, change, no_follow},
    {SYS_mknodat, 0, 1, change, no_follow},
    {SYS_link, kNoIndex, 0, read, no_follow},
    {SYS_link, kNoIndex, 1, change, no_follow},
    {SYS_linkat, 0, 1, read, follow_on_request, 4},
    {SYS_linkat, 2, 3, change, no_follow},
    {SYS_symlink, kNoIndex, 1, change, no_follow},
    {SYS_symlinkat, 1, 2, change, no_follow},
    {SYS_unlink, kNoIndex, 0, change, no_follow},
    {SYS_unlinkat, 0, 1, change, no_follow},
    {SYS_rmdir, kNoIndex, 0, change, no_follow},
    {SYS_rename, kNoIndex, 0, change, no_follow},
    {SYS_rename, kNoIndex, 1, replace, no_follow},
    {SYS_renameat, 0, 1, change, no_follow},
    {SYS_renameat, 2, 3, replace, no_follow},
    {SYS_renameat2, 0, 1, change, no_follow},
    {SYS_renameat2, 2, 3, change, no_follow},
    {SYS_truncate, kNoIndex, 0, change},
    {SYS_chmod, kNoIndex, 0, change},
    {SYS_fchmod, 0, kNoIndex, change},
    {SYS_fchmodat, 0, 1, change},
    {kChangeModeAt2, 0, 1, change, follow_by_default, 3},
    {SYS_chown, kNoIndex, 0, change},
    {SYS_lchown, kNoIndex, 0, change, no_follow},
    {SYS_fchown, 0, kNoIndex, change},
    {SYS_fchownat, 0, 1, change, follow_by_default, 4},
    {SYS_utime, kNoIndex, 0, change},
    {SYS_utimes, kNoIndex, 0, change},
    {SYS_futimesat, 0, 1, change},
    {SYS_utimensat, 0, 1, change, follow_by_default, 3},
    {SYS_setxattr, kNoIndex, 0, change},
    {SYS_lsetxattr, kNoIndex, 0, change, no_follow},
    {SYS_fsetxattr, 0, kNoIndex, change},
    {SYS_fremovexattr, 0, kNoIndex, change},
    {SYS_removexattr, kNoIndex, 0, change},
    {SYS_lremovexattr, kNoIndex, 0, change, no_follow},
};

bool follows_link(const PathRow& row, const SystemCallArguments& arguments) {
  if (row.flags_index == kNoIndex) return row.link_rule == follow;
  const long flags = arguments[row.flags_index];
  return row.link_rule == follow_by_default ? (flags & AT_SYMLINK_NOFOLLOW) == 0
                                            : (flags & AT_SYMLINK_FOLLOW) != 0;
}

}  // namespace

int find_written_descriptor(long number, const SystemCallArguments& arguments) {
  switch (number) {
    case SYS_write:
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_pwritev2:
    case SYS_ftruncate:
    case SYS_fallocate:
    case SYS_sendfile:
      return static_cast<int>(arguments[0]);
    case SYS_copy_file_range:
    case SYS_splice:
      return static_cast<int>(arguments[2]);
    case SYS_mmap:
      return (arguments[2] & PROT_WRITE) != 0 &&
                     (arguments[3] & (MAP_SHARED | MAP_ANONYMOUS)) == MAP_SHARED
                 ? static_cast<int>(arguments[4])
                 : -1;
    default:
      return -1;
  }
}

PathAccess get_open_access(int flags) {
  if ((flags & O_PATH) != 0) return status;
  if ((flags & O_TMPFILE) == O_TMPFILE) return create_unnamed;
  if ((flags & O_DIRECTORY) != 0) return status;
  if ((flags & (O_CREAT | O_TRUNC | O_EXCL)) == (O_CREAT | O_TRUNC)) return replace;
  if ((flags & (O_ACCMODE | O_CREAT | O_TRUNC)) == O_RDONLY) return read;
  return (flags & (O_ACCMODE | O_TRUNC | O_APPEND | O_EXCL)) == O_RDWR ? update : change;
}

PathArguments::PathArguments(long number, const SystemCallArguments& arguments) {
  const auto get_integer = [&](int index) { return static_cast<int>(arguments[index]); };
  if (number == SYS_open) add_open_path(AT_FDCWD, arguments[0], get_integer(1));
  if (number == SYS_openat) add_open_path(get_integer(0), arguments[1], get_integer(2));
  if (number == SYS_creat) add_open_path(AT_FDCWD, arguments[0], O_WRONLY | O_CREAT | O_TRUNC);
  for (const PathRow& row : kPathRows) {
    if (row.number != number) continue;
    paths_[count_++] = {
        row.directory_index == kNoIndex ? AT_FDCWD : get_integer(row.directory_index),
        row.path_index == kNoIndex ? 0 : static_cast<uintptr_t>(arguments[row.path_index]),
        row.access, follows_link(row, arguments)};
  }
  is_opaque_ = number > kLastKnownCall || std::ranges::count(kOpaqueCalls, number) != 0 ||
               (number == SYS_unshare && (arguments[0] & CLONE_NEWNS) != 0) ||
               (number == SYS_clone && (arguments[0] & (CLONE_NEWNS | CLONE_UNTRACED)) != 0);
}

void PathArguments::add_open_path(int directory, long address, int flags) {
  const bool is_exclusive = (flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL);
  paths_[count_++] = {directory, static_cast<uintptr_t>(address), get_open_access(flags),
                      (flags & O_NOFOLLOW) == 0 && !is_exclusive};
}

}  // namespace tidemark
