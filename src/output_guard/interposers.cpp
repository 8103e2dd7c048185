// The library that a repeated wrapper's programs preload. While its GuardTable is active:
// - A truncation or replacement of one of the rank's outputs succeeds without an effect.
// - A removal of a file or directory that this run has not created only hides it from the wrapper,
//   because the earlier run has done that removal, and any rank may have created the path since.
//   The removal happens if the wrapper creates another file there, unless that is an output.
// - A truncation or replacement of another file that has changed since the rank's program first
//   started goes to a shadow file, because any rank may have written it. See node/output_guard.h.
// Nothing has to be undone, so the wrapper may be killed at any time.
#include <dirent.h>
#include <dlfcn.h>
#include <unistd.h>

#include <climits>
#include <cstdio>
#include <cstdlib>

#include "output_guard/guard_table.h"

namespace tidemark {
namespace {

using enum GuardTable::Flag;

// The index of an argument that a function does not have.
constexpr int kNone = -1;

constinit GuardTable table;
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

// All interposed functions take at most six integers or pointers, and return one.
struct LibraryCall {
  long (*function)(...);
  long arguments[6];

  long execute_call() const {
    return function(arguments[0], arguments[1], arguments[2], arguments[3], arguments[4],
                    arguments[5]);
  }
  const char* get_text(int index) const { return reinterpret_cast<const char*>(arguments[index]); }
};

struct DescriptorPath {
  explicit DescriptorPath(long descriptor) {
    std::snprintf(text, sizeof text, "/proc/self/fd/%d", static_cast<int>(descriptor));
  }

  char text[32];
};

struct PathArgument {
  PathArgument(const LibraryCall& call, int path_index, int directory_index = kNone)
      : directory(directory_index == kNone ? AT_FDCWD : call.arguments[directory_index]),
        text(call.get_text(path_index)) {}
  PathArgument(int descriptor, const char* name) : directory(descriptor), text(name) {}
  explicit PathArgument(const DescriptorPath& path) : text(path.text) {}

  long directory = AT_FDCWD;
  const char* text;
};

// It has no mode and no flags if the path does not exist.
struct Entry {
  explicit Entry(const PathArgument& path, int open_flags = O_NOFOLLOW) {
    const long handle =
        call_kernel(SYS_openat, path.directory, path.text, O_PATH | O_CLOEXEC | open_flags);
    if (handle < 0) return;
    call_kernel(SYS_readlinkat, AT_FDCWD, DescriptorPath(handle).text, canonical_path, PATH_MAX);
    call_kernel(SYS_fstat, handle, &status);
    call_kernel(SYS_close, handle);
    key = GuardTable::get_key(canonical_path);
    flags = table.get_flags(key);
  }

  bool has_flag(uint64_t mask) const { return (flags & mask) != 0; }
  bool is_directory() const { return S_ISDIR(status.st_mode); }
  // Returns the result of a successful call.
  long update_flags(uint64_t added_flags, uint64_t removed_flags = 0) const {
    if (key != 0) table.update_flags(key, added_flags, removed_flags);
    return 0;
  }

  char canonical_path[PATH_MAX + 1] = {};
  struct stat status {};
  uint64_t key = 0;
  uint64_t flags = 0;
};

// The contents of a created directory count too, because its rename changes their keys.
bool is_created(Entry entry) {
  char* const path = entry.canonical_path;
  while (char* const separator = std::strrchr(path, '/')) {
    if ((table.get_flags(GuardTable::get_key(path)) & created) != 0) return true;
    *separator = '\0';
  }
  return false;
}

// Whether another rank, a subprocess or the program's setup may have written the file.
bool may_be_output(const Entry& entry) {
  const timespec& time = entry.status.st_mtim;
  return S_ISREG(entry.status.st_mode) && entry.status.st_size != 0 && entry.status.st_nlink != 0 &&
         !entry.has_flag(inherited | replaced) &&
         time.tv_sec * 1'000'000'000 + time.tv_nsec > static_cast<long>(table.get_start_time()) &&
         table.get_flags(GuardTable::get_device_key(entry.status.st_dev)) != 0 &&
         !is_created(entry);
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
  if (!may_be_output(entry)) return false;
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

long fail_call(int error) {
  errno = error;
  return -1;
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

long open_after_restore(const LibraryCall& call, const PathArgument& path, long flags) {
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
    if ((flags & O_TRUNC) != 0) entry.update_flags(replaced);
    return (flags & O_CREAT) != 0 ? create_entry(call, path, 0)
                                  : open_existing_entry(call, path_index, directory_index, flags);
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
                       !is_created(entry) &&
                       table.get_flags(GuardTable::get_device_key(entry.status.st_dev)) != 0;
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

long rename_entry(const LibraryCall& call, const PathArgument& source, const PathArgument& target,
                  unsigned flags = 0) {
  const Entry source_entry(source);
  if (source_entry.has_flag(output | output_directory)) return source_entry.update_flags(hidden);
  if (source_entry.has_flag(shadowed)) {
    const int result = ::renameat(AT_FDCWD, ShadowPath(source_entry).text,
                                  static_cast<int>(target.directory), target.text);
    return result == 0 ? source_entry.update_flags(hidden, shadowed) : result;
  }
  const Entry target_entry(target);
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
  if (!source_entry.is_directory()) return create_entry(call, target);
  if (target_entry.is_directory() && target_entry.has_flag(hidden)) {
    return merge_directory(source, target) == 0 ? target_entry.update_flags(0, hidden) : -1;
  }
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
          std::strcmp(function_name, "opendir") != 0 && (table.has_shadow_paths() || is_filter()));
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
