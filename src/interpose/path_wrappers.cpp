// Opens files whose names are in shared memory, such as in a shared configuration, and reports
// changes of paths to the PathObserver.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>
#include <utime.h>

#include <climits>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "interpose/scratch_buffer.h"
#include "interpose/value_observer.h"
#include "interpose/wrappers.h"

namespace tidemark {
namespace {

template <class Call>
auto call_with_local_path(const char* path, Call call) {
  if (!is_shared(path)) return call(path);
  const ScratchBuffer buffer(PATH_MAX + 1);
  auto* local_path = reinterpret_cast<char*>(buffer.get_data());
  if (local_path == nullptr) return call(path);
  // A truncated path is still too long for the kernel.
  const size_t length = ::strnlen(path, PATH_MAX);
  std::memcpy(local_path, path, length);
  local_path[length] = '\0';
  return call(local_path);
}

// Returns `result`, which is negative or null if the call has failed.
template <class Result>
Result report_use(Result result, int directory, const char* path,
                  SetupPathUse use = SetupPathUse::directory_entry) {
  if (use == SetupPathUse::file || use == SetupPathUse::new_file) report_output_file();
  const PathObserver observer = path_observer;
  if (observer == nullptr || path == nullptr) return result;
  if constexpr (std::is_pointer_v<Result>) {
    if (result != nullptr) observer(directory, path, use);
  } else if (result >= 0) {
    observer(directory, path, use);
  }
  return result;
}

int report_open(int result, int directory, const char* path, int flags) {
  if (is_modifying_open(flags)) {
    const bool is_new = (flags & (O_TRUNC | O_EXCL)) != 0;
    return report_use(result, directory, path,
                      is_new ? SetupPathUse::new_file : SetupPathUse::file);
  }
  if ((flags & (O_DIRECTORY | O_PATH)) != 0) return result;
  return report_use(result, directory, path, SetupPathUse::input);
}

FILE* report_stream(FILE* stream, const char* path, const char* mode) {
  if (mode[0] == 'w') return report_use(stream, AT_FDCWD, path, SetupPathUse::new_file);
  const bool is_writable = mode[0] != 'r' || std::strchr(mode, '+') != nullptr;
  return report_use(stream, AT_FDCWD, path, is_writable ? SetupPathUse::file : SetupPathUse::input);
}

mode_t get_mode(int flags, va_list arguments) {
  const bool has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  return has_mode ? va_arg(arguments, mode_t) : 0;
}

int wrap_open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = get_mode(flags, arguments);
  va_end(arguments);
  return call_with_local_path(path, [=](const char* name) {
    return report_open(::open(name, flags, mode), AT_FDCWD, name, flags);
  });
}

int wrap_openat(int directory, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = get_mode(flags, arguments);
  va_end(arguments);
  return call_with_local_path(path, [=](const char* name) {
    return report_open(::openat(directory, name, flags, mode), directory, name, flags);
  });
}

FILE* wrap_fopen(const char* path, const char* mode) {
  return call_with_local_path(
      path, [=](const char* name) { return report_stream(::fopen(name, mode), name, mode); });
}

FILE* wrap_freopen(const char* path, const char* mode, FILE* stream) {
  return report_stream(::freopen(path, mode, stream), path, mode);
}

int wrap_creat(const char* path, mode_t mode) {
  return wrap_open(path, O_WRONLY | O_CREAT | O_TRUNC, mode);
}

int report_rename(int result, int source_directory, const char* source, int directory,
                  const char* path) {
  return report_use(report_use(result, source_directory, source), directory, path);
}

int wrap_rename(const char* source, const char* path) {
  return report_rename(::rename(source, path), AT_FDCWD, source, AT_FDCWD, path);
}

int wrap_renameat(int source_directory, const char* source, int directory, const char* path) {
  return report_rename(::renameat(source_directory, source, directory, path), source_directory,
                       source, directory, path);
}

int wrap_renameat2(int source_directory, const char* source, int directory, const char* path,
                   unsigned flags) {
  return report_rename(::renameat2(source_directory, source, directory, path, flags),
                       source_directory, source, directory, path);
}

// For a function that changes `path` in `directory`. The last arguments are those of
// report_use().
// NOLINTBEGIN(bugprone-macro-parentheses): both lists have their parentheses.
#define TIDEMARK_CHANGE_WRAPPER(name, parameters, arguments, ...) \
  Redirection(                                                    \
      #name, +[] parameters { return report_use(::name arguments, __VA_ARGS__); })
#define TIDEMARK_ENTRY_WRAPPER(name, parameters, arguments, directory) \
  TIDEMARK_CHANGE_WRAPPER(name, parameters, arguments, directory, path)
#define TIDEMARK_ATTRIBUTE_WRAPPER(name, parameters, arguments, directory) \
  TIDEMARK_CHANGE_WRAPPER(name, parameters, arguments, directory, path, SetupPathUse::attributes)
// NOLINTEND(bugprone-macro-parentheses)

}  // namespace

std::vector<Redirection> list_path_wrappers() {
  return {
      {"open", wrap_open},
      {"open64", wrap_open},
      {"openat", wrap_openat},
      {"openat64", wrap_openat},
      {"fopen", wrap_fopen},
      {"fopen64", wrap_fopen},
      {"freopen", wrap_freopen},
      {"freopen64", wrap_freopen},
      {"creat", wrap_creat},
      {"creat64", wrap_creat},
      {"rename", wrap_rename},
      {"renameat", wrap_renameat},
      {"renameat2", wrap_renameat2},
      TIDEMARK_CHANGE_WRAPPER(mkdir, (const char* path, mode_t mode), (path, mode), AT_FDCWD, path,
                              SetupPathUse::new_directory),
      TIDEMARK_CHANGE_WRAPPER(mkdirat, (int directory, const char* path, mode_t mode),
                              (directory, path, mode), directory, path,
                              SetupPathUse::new_directory),
      TIDEMARK_CHANGE_WRAPPER(fchmod, (int descriptor, mode_t mode), (descriptor, mode), descriptor,
                              ""),
      TIDEMARK_CHANGE_WRAPPER(fchown, (int descriptor, uid_t user, gid_t group),
                              (descriptor, user, group), descriptor, ""),
      TIDEMARK_CHANGE_WRAPPER(futimens, (int descriptor, const timespec* times),
                              (descriptor, times), descriptor, ""),
      TIDEMARK_ATTRIBUTE_WRAPPER(truncate, (const char* path, off_t size), (path, size), AT_FDCWD),
      TIDEMARK_ATTRIBUTE_WRAPPER(truncate64, (const char* path, off64_t size), (path, size),
                                 AT_FDCWD),
      TIDEMARK_ATTRIBUTE_WRAPPER(chmod, (const char* path, mode_t mode), (path, mode), AT_FDCWD),
      TIDEMARK_ATTRIBUTE_WRAPPER(fchmodat,
                                 (int directory, const char* path, mode_t mode, int flags),
                                 (directory, path, mode, flags), directory),
      TIDEMARK_ATTRIBUTE_WRAPPER(chown, (const char* path, uid_t user, gid_t group),
                                 (path, user, group), AT_FDCWD),
      TIDEMARK_ATTRIBUTE_WRAPPER(
          fchownat, (int directory, const char* path, uid_t user, gid_t group, int flags),
          (directory, path, user, group, flags), directory),
      TIDEMARK_ATTRIBUTE_WRAPPER(utime, (const char* path, const utimbuf* times), (path, times),
                                 AT_FDCWD),
      TIDEMARK_ATTRIBUTE_WRAPPER(utimes, (const char* path, const timeval* times), (path, times),
                                 AT_FDCWD),
      TIDEMARK_ATTRIBUTE_WRAPPER(
          utimensat, (int directory, const char* path, const timespec* times, int flags),
          (directory, path, times, flags), directory),
      TIDEMARK_ENTRY_WRAPPER(mkfifo, (const char* path, mode_t mode), (path, mode), AT_FDCWD),
      TIDEMARK_ENTRY_WRAPPER(mkdtemp, (char* path), (path), AT_FDCWD),
      TIDEMARK_ENTRY_WRAPPER(mkstemp, (char* path), (path), AT_FDCWD),
      TIDEMARK_ENTRY_WRAPPER(mkstemp64, (char* path), (path), AT_FDCWD),
      TIDEMARK_ENTRY_WRAPPER(mkostemp, (char* path, int flags), (path, flags), AT_FDCWD),
      TIDEMARK_ENTRY_WRAPPER(mkostemp64, (char* path, int flags), (path, flags), AT_FDCWD),
      TIDEMARK_ENTRY_WRAPPER(mkstemps, (char* path, int suffix_size), (path, suffix_size),
                             AT_FDCWD),
      TIDEMARK_ENTRY_WRAPPER(mkstemps64, (char* path, int suffix_size), (path, suffix_size),
                             AT_FDCWD),
      TIDEMARK_ENTRY_WRAPPER(mkostemps, (char* path, int suffix_size, int flags),
                             (path, suffix_size, flags), AT_FDCWD),
      TIDEMARK_ENTRY_WRAPPER(mkostemps64, (char* path, int suffix_size, int flags),
                             (path, suffix_size, flags), AT_FDCWD),
      TIDEMARK_ENTRY_WRAPPER(link, (const char* source, const char* path), (source, path),
                             AT_FDCWD),
      TIDEMARK_ENTRY_WRAPPER(symlink, (const char* source, const char* path), (source, path),
                             AT_FDCWD),
      TIDEMARK_ENTRY_WRAPPER(
          linkat,
          (int source_directory, const char* source, int directory, const char* path, int flags),
          (source_directory, source, directory, path, flags), directory),
      TIDEMARK_ENTRY_WRAPPER(symlinkat, (const char* source, int directory, const char* path),
                             (source, directory, path), directory),
      TIDEMARK_ENTRY_WRAPPER(unlink, (const char* path), (path), AT_FDCWD),
      TIDEMARK_ENTRY_WRAPPER(rmdir, (const char* path), (path), AT_FDCWD),
      TIDEMARK_ENTRY_WRAPPER(remove, (const char* path), (path), AT_FDCWD),
      TIDEMARK_ENTRY_WRAPPER(unlinkat, (int directory, const char* path, int flags),
                             (directory, path, flags), directory)};
}

}  // namespace tidemark
