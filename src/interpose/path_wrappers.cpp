// Opens files whose names are in shared memory, such as in a shared configuration, and reports
// changes of paths to the PathObserver.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "interpose/scratch_buffer.h"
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
Result report_change(Result result, int directory, const char* path,
                     PathUse use = PathUse::directory_entry) {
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
  return is_modifying_open(flags) ? report_change(result, directory, path, PathUse::file) : result;
}

FILE* report_stream(FILE* stream, const char* path, const char* mode) {
  const bool is_writable = mode[0] != 'r' || std::strchr(mode, '+') != nullptr;
  return is_writable ? report_change(stream, AT_FDCWD, path, PathUse::file) : stream;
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

// For a function that changes the name `path` in `directory`.
// NOLINTBEGIN(bugprone-macro-parentheses): both lists have their parentheses.
#define TIDEMARK_ENTRY_WRAPPER(name, parameters, arguments, directory) \
  Redirection(                                                         \
      #name, +[] parameters { return report_change(::name arguments, directory, path); })
// NOLINTEND(bugprone-macro-parentheses)

}  // namespace

std::vector<Redirection> list_path_wrappers() {
  return {{"open", wrap_open},
          {"open64", wrap_open},
          {"openat", wrap_openat},
          {"openat64", wrap_openat},
          {"fopen", wrap_fopen},
          {"fopen64", wrap_fopen},
          {"freopen", wrap_freopen},
          {"freopen64", wrap_freopen},
          {"creat", wrap_creat},
          {"creat64", wrap_creat},
          TIDEMARK_ENTRY_WRAPPER(mkdir, (const char* path, mode_t mode), (path, mode), AT_FDCWD),
          TIDEMARK_ENTRY_WRAPPER(mkdirat, (int directory, const char* path, mode_t mode),
                                 (directory, path, mode), directory),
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
          TIDEMARK_ENTRY_WRAPPER(rename, (const char* source, const char* path), (source, path),
                                 AT_FDCWD),
          TIDEMARK_ENTRY_WRAPPER(link, (const char* source, const char* path), (source, path),
                                 AT_FDCWD),
          TIDEMARK_ENTRY_WRAPPER(symlink, (const char* source, const char* path), (source, path),
                                 AT_FDCWD),
          TIDEMARK_ENTRY_WRAPPER(
              renameat, (int source_directory, const char* source, int directory, const char* path),
              (source_directory, source, directory, path), directory),
          TIDEMARK_ENTRY_WRAPPER(linkat,
                                 (int source_directory, const char* source, int directory,
                                  const char* path, int flags),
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
