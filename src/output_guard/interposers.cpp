// The library that a repeated wrapper's programs preload. While its GuardTable is active:
// - A truncation or replacement of one of the rank's outputs succeeds without an effect.
// - A removal of a file or directory that this run has not created only hides it from the wrapper,
//   because the earlier run has done that removal, and any rank may have created the path since.
//   The removal happens if the wrapper creates another file there, unless that is an output.
// - A truncation or replacement of another file that has changed since the rank's program first
//   started goes to a shadow file, because any rank may have written it. See node/output_guard.h.
// - A rename of a file that this run has not created only hides it. An absent target becomes a
// copy. Nothing has to be undone, so the wrapper may be killed at any time.
#include <dirent.h>
#include <dlfcn.h>
#include <poll.h>
#include <unistd.h>

#include <climits>
#include <cstdio>
#include <cstdlib>

#include "output_guard/entry.h"

namespace tidemark {
namespace {

using enum GuardTable::Flag;

// The name of the memory files that receive discarded writes.
constinit char table_locator[128] = {};
// It has the rank, so that a later run reuses the shadow files that a crash has left.
constinit char shadow_extension[32] = {};

[[gnu::constructor]] void map_table() {
  const char* locator = std::getenv(kGuardTableVariable);
  if (!table.map_file(locator)) return;
  std::snprintf(table_locator, sizeof table_locator, "%s", locator);
  const char* rank = std::getenv("TIDEMARK_RANK");
  std::snprintf(shadow_extension, sizeof shadow_extension, ".tidemark-%d",
                rank == nullptr ? 0 : std::atoi(rank));
  if (table.is_active()) table.mark_own_program_loaded();
}

struct ShadowPath {
  explicit ShadowPath(const Entry& entry) {
    std::snprintf(text, sizeof text, "%s%s", entry.canonical_path, shadow_extension);
  }

  LibraryCall redirect_call(LibraryCall call, int path_index) const {
    call.arguments[path_index] = reinterpret_cast<long>(text);
    return call;
  }

  char text[sizeof Entry::canonical_path + sizeof shadow_extension];
};

// Precedes a call that discards the contents of `entry`. Returns whether it has a shadow file.
bool prepare_shadow_file(const Entry& entry) {
  if (entry.has_flag(shadowed)) return true;
  if (entry.status.st_size == 0 || !may_be_output(entry)) return false;
  const ShadowPath shadow(entry);
  call_kernel(SYS_unlinkat, AT_FDCWD, shadow.text, 0);
  if (!table.add_shadow_path(shadow.text)) return false;
  const long descriptor =
      call_kernel(SYS_openat, AT_FDCWD, shadow.text, O_CREAT | O_EXCL | O_CLOEXEC,
                  entry.status.st_mode & ACCESSPERMS);
  if (descriptor < 0) return false;
  call_kernel(SYS_close, descriptor);
  // The call may have O_EXCL.
  if (entry.has_flag(hidden)) call_kernel(SYS_unlinkat, AT_FDCWD, shadow.text, 0);
  table.update_flags(GuardTable::get_key(shadow.text), created | shadow_file);
  entry.update_flags(shadowed, hidden);
  return true;
}

// Follows a call that may have given `path` new contents, and returns `result`. The node gives the
// listed files the wrapper's timestamp. Shadow files need most of that list.
long add_wrapper_file(const PathArgument& path, long result) {
  if (table.get_shadow_count() >= GuardTable::kMaxShadowCount / 16) return result;
  const Entry entry(path, 0);
  if (S_ISREG(entry.status.st_mode) && entry.has_flag(created | replaced) &&
      !entry.has_flag(output | inherited | shadowed)) {
    call_kernel(SYS_unlinkat, AT_FDCWD, ShadowPath(entry).text, 0);
    table.add_shadow_path(ShadowPath(entry).text);
  }
  return result;
}

// Precedes an open with `flags`. A hidden file that has at most a header keeps its inode, because
// another rank may have opened it and buffered its output.
void reuse_hidden_file(const Entry& entry, long flags) {
  if (entry.has_flag(hidden) && (flags & (O_CREAT | O_EXCL)) == O_CREAT &&
      entry.status.st_nlink == 1 && entry.status.st_size <= GuardTable::kMaxHeaderSize &&
      call_kernel(SYS_truncate, entry.canonical_path, 0) == 0) {
    entry.update_flags(replaced, hidden);
  }
}

// For a path that is no output.
long create_entry(const LibraryCall& call, const PathArgument& path, int open_flags = O_NOFOLLOW) {
  const Entry previous(path, open_flags);
  if (previous.has_flag(hidden)) {
    call_kernel(SYS_unlinkat, path.directory, path.text,
                S_ISDIR(previous.status.st_mode) ? AT_REMOVEDIR : 0);
  }
  const bool is_new = Entry(path, open_flags).key == 0;
  const long result = call.execute_call();
  if (is_new) Entry(path, open_flags).update_flags(created, hidden);
  return result;
}

// An empty path makes the function fail with ENOENT, whatever its result type is.
long open_existing_entry(LibraryCall call, int path_index, int directory_index, long flags) {
  const Entry entry({call, path_index, directory_index}, flags & O_NOFOLLOW);
  if (entry.has_flag(shadowed))
    return ShadowPath(entry).redirect_call(call, path_index).execute_call();
  if (entry.has_flag(hidden)) call.arguments[path_index] = reinterpret_cast<long>("");
  return call.execute_call();
}

bool is_filter() { return table.get_flags(GuardTable::get_pipe_key(STDIN_FILENO)) != 0; }

// The node decides about a shadow file only at the end of the restore. The wait also ends if the
// program has failed, and so has closed the filter's input.
void wait_for_shadow_file(const PathArgument& path) {
  pollfd input{.fd = STDIN_FILENO};
  while (Entry(path, 0).has_flag(shadowed) && call_kernel(SYS_poll, &input, 1, 1) <= 0) {
  }
}

long open_after_restore(const LibraryCall& call, const PathArgument& path, long flags) {
  if ((flags & O_CREAT) != 0 && is_filter()) wait_for_shadow_file(path);
  const Entry entry(path, 0);
  // A filter gets all of its input again, so the removal or truncation of its file has to happen.
  if ((flags & O_CREAT) != 0 && is_filter()) {
    if (entry.flags == hidden) return create_entry(call, path, 0);
    if (entry.has_flag(deferred) && call_kernel(SYS_renameat, AT_FDCWD, ShadowPath(entry).text,
                                                AT_FDCWD, entry.canonical_path) == 0) {
      entry.update_flags(replaced, stale);
    }
  }
  if (entry.has_flag(stale)) {
    if ((flags & O_TRUNC) != 0) entry.update_flags(0, stale);
    if ((flags & (O_ACCMODE | O_PATH | O_DIRECTORY)) == O_RDONLY)
      entry.update_flags(read_while_stale);
  }
  return call.execute_call();
}

// `flags_index` is that of the argument that has the flags, if any.
long open_file(LibraryCall call, int path_index, int directory_index, long flags, int flags_index) {
  if (!table.is_active())
    return open_after_restore(call, {call, path_index, directory_index}, flags);
  const bool is_writable = (flags & O_ACCMODE) != O_RDONLY;
  if (!is_writable && (flags & O_CREAT) == 0) {
    return open_existing_entry(call, path_index, directory_index, flags);
  }
  const PathArgument path(call, path_index, directory_index);
  const Entry entry(path, 0);
  if (!entry.has_flag(output)) {
    const long discarding_flag = entry.has_flag(hidden) ? O_CREAT : O_TRUNC;
    if (entry.has_flag(shadowed) ||
        ((flags & discarding_flag) != 0 && prepare_shadow_file(entry))) {
      return ShadowPath(entry).redirect_call(call, path_index).execute_call();
    }
    reuse_hidden_file(entry, flags);
    if ((flags & O_TRUNC) != 0) entry.update_flags(replaced);
    if ((flags & O_CREAT) == 0)
      return open_existing_entry(call, path_index, directory_index, flags);
    return add_wrapper_file(path, create_entry(call, path, 0));
  }
  const bool is_redirection = (flags & O_APPEND) != 0 && entry.has_flag(inherited);
  if ((flags & O_TRUNC) == 0 && (is_redirection || !entry.has_flag(hidden | replaced))) {
    if (is_writable) entry.update_flags(written, hidden);
    return call.execute_call();
  }
  entry.update_flags(replaced, hidden);
  const long substitute = call_kernel(SYS_memfd_create, table_locator, MFD_CLOEXEC);
  const DescriptorPath substitute_path(substitute);
  call.arguments[path_index] = reinterpret_cast<long>(substitute_path.text);
  if (flags_index != kNone) call.arguments[flags_index] &= ~(O_EXCL | O_NOFOLLOW | O_DIRECT);
  const long result = call.execute_call();
  call_kernel(SYS_close, substitute);
  return result;
}

long open_stream(const LibraryCall& call) {
  const char* mode = call.get_text(1);
  long flags = std::strchr(mode, '+') != nullptr ? O_RDWR : O_RDONLY;
  if (mode[0] != 'r') flags = O_RDWR | O_CREAT | (mode[0] == 'w' ? O_TRUNC : O_APPEND);
  if (std::strchr(mode, 'x') != nullptr) flags |= O_EXCL;
  return open_file(call, 0, kNone, flags, kNone);
}

long resize_file(const LibraryCall& call, const PathArgument& path) {
  const Entry entry(path, 0);
  if (entry.has_flag(output)) return entry.update_flags(replaced);
  // Other writes through the descriptor of an ftruncate() would reach the original.
  if (path.text != call.get_text(0) || entry.has_flag(hidden) || !prepare_shadow_file(entry)) {
    return call.execute_call();
  }
  return ShadowPath(entry).redirect_call(call, 0).execute_call();
}

long remove_entry(const LibraryCall& call, const PathArgument& path, bool accepts_file,
                  bool accepts_directory) {
  const Entry entry(path);
  if (entry.has_flag(hidden)) return fail_call(ENOENT);
  const mode_t mode = entry.status.st_mode;
  const bool is_kept = ((accepts_file && S_ISREG(mode)) || (accepts_directory && S_ISDIR(mode))) &&
                       is_from_earlier_run(entry);
  if (is_kept && entry.has_flag(shadowed))
    call_kernel(SYS_unlinkat, AT_FDCWD, ShadowPath(entry).text, 0);
  return is_kept ? entry.update_flags(hidden, shadowed) : call.execute_call();
}

// Moves the contents of `source` into `target`, which keeps its other files, and removes `source`.
// Its calls of the C library pass through this guard.
long merge_directory(const PathArgument& source, const PathArgument& target) {
  const auto open_directory = [](const PathArgument& path) {
    return static_cast<int>(
        call_kernel(SYS_openat, path.directory, path.text, O_DIRECTORY | O_CLOEXEC));
  };
  const int source_descriptor = open_directory(source);
  DIR* const listing = ::fdopendir(source_descriptor);
  if (listing == nullptr) return -1;
  const int target_descriptor = open_directory(target);
  long result = 0;
  for (const dirent* child = nullptr; result == 0 && (child = ::readdir(listing)) != nullptr;) {
    const char* const name = child->d_name;
    if (std::strcmp(name, ".") == 0 || std::strcmp(name, "..") == 0) continue;
    const PathArgument source_child(source_descriptor, name);
    const PathArgument target_child(target_descriptor, name);
    result = Entry(source_child).is_directory() && Entry(target_child).is_directory()
                 ? merge_directory(source_child, target_child)
                 : ::renameat(source_descriptor, name, target_descriptor, name);
  }
  ::closedir(listing);
  call_kernel(SYS_close, target_descriptor);
  if (result != 0) return result;
  return ::unlinkat(static_cast<int>(source.directory), source.text, AT_REMOVEDIR);
}

// Its open of `target` passes through this guard.
long copy_file(const Entry& source, const PathArgument& target) {
  const long reader = call_kernel(SYS_openat, AT_FDCWD, source.canonical_path, O_CLOEXEC);
  if (reader < 0) return fail_call(static_cast<int>(-reader));
  const int writer =
      ::openat(static_cast<int>(target.directory), target.text,
               O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, source.status.st_mode & ACCESSPERMS);
  long result = writer < 0 ? -errno : 1;
  for (long size = source.status.st_size; size > 0 && result > 0; size -= result) {
    result = call_kernel(SYS_sendfile, writer, reader, nullptr, size);
  }
  call_kernel(SYS_close, reader);
  call_kernel(SYS_close, writer);
  return result < 0 ? fail_call(static_cast<int>(-result)) : 0;
}

// The earlier run has done this rename, so a target from that run has the correct contents.
long rename_earlier_file(const Entry& source, const PathArgument& target) {
  const Entry previous(target);
  // An unguarded program of this run may have created the source.
  if (has_earlier_contents(previous) && !table.has_unguarded_program()) {
    previous.update_flags(0, hidden);
  } else if (copy_file(source, target) != 0) {
    return -1;
  }
  return source.update_flags(hidden);
}

long rename_earlier_directory(const PathArgument& source, const PathArgument& target) {
  const mode_t mode = (Entry(source).status.st_mode & ALLPERMS) | S_IRWXU;
  if (::mkdirat(static_cast<int>(target.directory), target.text, mode) != 0) return -1;
  const int error = Entry(source).find_rename_error(Entry(target));
  if (error == 0) return merge_directory(source, target);
  call_kernel(SYS_unlinkat, target.directory, target.text, AT_REMOVEDIR);
  return fail_call(error);
}

long rename_entry(const LibraryCall& call, const PathArgument& source, const PathArgument& target,
                  unsigned flags = 0) {
  const Entry source_entry(source);
  if (source_entry.has_flag(output | output_directory)) return source_entry.update_flags(hidden);
  if (source_entry.has_flag(hidden)) return fail_call(ENOENT);
  if (source_entry.has_flag(shadowed)) {
    const int result = ::renameat(AT_FDCWD, ShadowPath(source_entry).text,
                                  static_cast<int>(target.directory), target.text);
    return result == 0 ? source_entry.update_flags(hidden, shadowed) : result;
  }
  const Entry target_entry(target);
  const bool is_target_absent = target_entry.key == 0 || target_entry.has_flag(hidden);
  // The restore rewrites the file of a redirection, but not its predecessor in `target`.
  const bool rotates_redirection = source_entry.flags == inherited &&
                                   is_from_earlier_run(source_entry) &&
                                   has_earlier_contents(target_entry);
  if ((has_earlier_contents(source_entry) || rotates_redirection) &&
      source_entry.key != target_entry.key &&
      (is_target_absent || (flags == 0 && S_ISREG(target_entry.status.st_mode)))) {
    return rename_earlier_file(source_entry, target);
  }
  if (target_entry.has_flag(output)) {
    call_kernel(SYS_unlinkat, source.directory, source.text, 0);
    return target_entry.update_flags(replaced, hidden);
  }
  if (S_ISREG(source_entry.status.st_mode) &&
      source_entry.status.st_dev == target_entry.status.st_dev &&
      (flags == 0 || target_entry.has_flag(hidden)) && prepare_shadow_file(target_entry)) {
    const long result = call_kernel(SYS_renameat, source.directory, source.text, AT_FDCWD,
                                    ShadowPath(target_entry).text);
    if (result == 0) return 0;
    return fail_call(static_cast<int>(-result));
  }
  if (!source_entry.is_directory()) {
    const auto result = static_cast<int>(create_entry(call, target));
    if (result == 0) target_entry.update_flags(replaced);
    return add_wrapper_file(target, result);
  }
  if (target_entry.is_directory() && target_entry.has_flag(hidden)) {
    return merge_directory(source, target) == 0 ? target_entry.update_flags(0, hidden) : -1;
  }
  if (target_entry.key == 0 && is_from_earlier_run(source_entry))
    return rename_earlier_directory(source, target);
  const long result = create_entry(call, target);
  // An older directory may contain the files of other ranks.
  if (!is_created(source_entry)) Entry(target).update_flags(0, created);
  return result;
}

long create_link(const LibraryCall& call, const PathArgument& path) {
  const Entry entry(path);
  return entry.has_flag(output) && entry.has_flag(hidden) ? entry.update_flags(replaced, hidden)
                                                          : create_entry(call, path);
}

long create_directory(const LibraryCall& call, const PathArgument& path) {
  const Entry entry(path);
  if (entry.has_flag(output)) return fail_call(EEXIST);
  return entry.has_flag(hidden) && S_ISDIR(entry.status.st_mode) ? entry.update_flags(0, hidden)
                                                                 : create_entry(call, path);
}

// The call writes the path to its first argument.
long create_temporary_entry(const LibraryCall& call) {
  const long result = call.execute_call();
  Entry({call, 0}).update_flags(created);
  return result;
}

long inspect_entry(const LibraryCall& call, int path_index, int directory_index = kNone) {
  const Entry entry({call, path_index, directory_index});
  if (entry.has_flag(shadowed))
    return ShadowPath(entry).redirect_call(call, path_index).execute_call();
  return entry.has_flag(hidden) ? fail_call(ENOENT) : call.execute_call();
}

long read_visible_entry(const LibraryCall& call) {
  const int descriptor = ::dirfd(reinterpret_cast<DIR*>(call.arguments[0]));
  for (;;) {
    const long result = call.execute_call();
    const auto* child = reinterpret_cast<const dirent*>(result);
    if (child == nullptr || !Entry({descriptor, child->d_name}).has_flag(hidden | shadow_file))
      return result;
  }
}

long execute_program(const LibraryCall& call) {
  const uint64_t key = GuardTable::get_program_key(get_real_process_id(), call.get_text(0));
  table.update_flags(key, started, loaded);
  const long result = call.execute_call();
  table.update_flags(key, loaded);
  return result;
}

long spawn_program(LibraryCall call) {
  pid_t process_id = 0;
  if (call.arguments[0] == 0) call.arguments[0] = reinterpret_cast<long>(&process_id);
  const auto error = static_cast<int>(call.execute_call());
  if (error != 0) return error;
  process_id = *reinterpret_cast<pid_t*>(call.arguments[0]);
  table.update_flags(GuardTable::get_program_key(process_id, call.get_text(1)), started);
  return 0;
}

// After the restore, only opens are guarded; see open_after_restore().
bool is_guarded(const char* function_name) {
  return table.is_active() ||
         (table_locator[0] != '\0' && std::strstr(function_name, "open") != nullptr &&
          std::strcmp(function_name, "opendir") != 0 &&
          (table.get_shadow_count() != 0 || is_filter()));
}

}  // namespace

// Defines the C function `name`, whose result under an active guard is the expression of `call`.
#define TIDEMARK_INTERPOSE(name, ...)                                                 \
  [[gnu::visibility("default")]] long interpose_##name(long, long, long, long, long,  \
                                                       long) asm(#name);              \
  long interpose_##name(long first, long second, long third, long fourth, long fifth, \
                        long sixth) {                                                 \
    static constinit void* original = nullptr;                                        \
    if (original == nullptr) original = ::dlsym(RTLD_NEXT, #name);                    \
    if (original == nullptr) return fail_call(ENOSYS);                                \
    const LibraryCall call{reinterpret_cast<long (*)(...)>(original),                 \
                           {first, second, third, fourth, fifth, sixth}};             \
    return is_guarded(#name) ? (__VA_ARGS__) : call.execute_call();                   \
  }
#define TIDEMARK_INTERPOSE_PAIR(first_name, second_name, ...) \
  TIDEMARK_INTERPOSE(first_name, __VA_ARGS__) TIDEMARK_INTERPOSE(second_name, __VA_ARGS__)

TIDEMARK_INTERPOSE_PAIR(open, open64, open_file(call, 0, kNone, second, 1))
TIDEMARK_INTERPOSE_PAIR(__open_2, __open64_2, open_file(call, 0, kNone, second, 1))
TIDEMARK_INTERPOSE_PAIR(openat, openat64, open_file(call, 1, 0, third, 2))
TIDEMARK_INTERPOSE_PAIR(__openat_2, __openat64_2, open_file(call, 1, 0, third, 2))
TIDEMARK_INTERPOSE_PAIR(creat, creat64,
                        open_file(call, 0, kNone, O_WRONLY | O_CREAT | O_TRUNC, kNone))
TIDEMARK_INTERPOSE_PAIR(fopen, fopen64, open_stream(call))
TIDEMARK_INTERPOSE_PAIR(freopen, freopen64, open_stream(call))
TIDEMARK_INTERPOSE(opendir, open_existing_entry(call, 0, kNone, 0))
TIDEMARK_INTERPOSE_PAIR(readdir, readdir64, read_visible_entry(call))
TIDEMARK_INTERPOSE_PAIR(truncate, truncate64, resize_file(call, {call, 0}))
TIDEMARK_INTERPOSE_PAIR(ftruncate, ftruncate64,
                        resize_file(call, PathArgument(DescriptorPath(first))))
TIDEMARK_INTERPOSE(unlink, remove_entry(call, {call, 0}, true, false))
TIDEMARK_INTERPOSE(rmdir, remove_entry(call, {call, 0}, false, true))
TIDEMARK_INTERPOSE(remove, remove_entry(call, {call, 0}, true, true))
TIDEMARK_INTERPOSE(unlinkat, remove_entry(call, {call, 1, 0}, (third & AT_REMOVEDIR) == 0,
                                          (third & AT_REMOVEDIR) != 0))
TIDEMARK_INTERPOSE(rename, rename_entry(call, {call, 0}, {call, 1}))
TIDEMARK_INTERPOSE(renameat, rename_entry(call, {call, 1, 0}, {call, 3, 2}))
TIDEMARK_INTERPOSE(renameat2, rename_entry(call, {call, 1, 0}, {call, 3, 2}, fifth))
TIDEMARK_INTERPOSE_PAIR(link, symlink, create_link(call, {call, 1}))
TIDEMARK_INTERPOSE(linkat, create_link(call, {call, 3, 2}))
TIDEMARK_INTERPOSE(symlinkat, create_link(call, {call, 2, 1}))
TIDEMARK_INTERPOSE(mkdir, create_directory(call, {call, 0}))
TIDEMARK_INTERPOSE(mkdirat, create_directory(call, {call, 1, 0}))
TIDEMARK_INTERPOSE_PAIR(mkstemp, mkstemp64, create_temporary_entry(call))
TIDEMARK_INTERPOSE_PAIR(mkostemp, mkostemp64, create_temporary_entry(call))
TIDEMARK_INTERPOSE_PAIR(mkstemps, mkstemps64, create_temporary_entry(call))
TIDEMARK_INTERPOSE_PAIR(mkostemps, mkostemps64, create_temporary_entry(call))
TIDEMARK_INTERPOSE(mkdtemp, create_temporary_entry(call))
TIDEMARK_INTERPOSE_PAIR(stat, stat64, inspect_entry(call, 0))
TIDEMARK_INTERPOSE_PAIR(lstat, lstat64, inspect_entry(call, 0))
TIDEMARK_INTERPOSE_PAIR(access, eaccess, inspect_entry(call, 0))
TIDEMARK_INTERPOSE_PAIR(fstatat, fstatat64, inspect_entry(call, 1, 0))
TIDEMARK_INTERPOSE_PAIR(statx, faccessat, inspect_entry(call, 1, 0))
// Before glibc 2.33, the stat functions are macros for these.
TIDEMARK_INTERPOSE_PAIR(__xstat, __xstat64, inspect_entry(call, 1))
TIDEMARK_INTERPOSE_PAIR(__lxstat, __lxstat64, inspect_entry(call, 1))
TIDEMARK_INTERPOSE_PAIR(__fxstatat, __fxstatat64, inspect_entry(call, 2, 1))
TIDEMARK_INTERPOSE_PAIR(execv, execve, execute_program(call))
TIDEMARK_INTERPOSE_PAIR(execvp, execvpe, execute_program(call))
TIDEMARK_INTERPOSE_PAIR(posix_spawn, posix_spawnp, spawn_program(call))

}  // namespace tidemark
