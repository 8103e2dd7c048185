#include "restart/calls/long_paths.h"

#include <climits>

#include "restart/calls/descriptor_table.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// Returns the name of `file` in `directory`, or an empty string.
std::string find_entry_name(long directory, const FileIdentity& file) {
  std::string result;
  for_each_entry(FixedMessage("/proc/self/fd/{}", directory).get_text(), [&](const char* name) {
    struct stat status {};
    call_kernel(SYS_newfstatat, directory, name, &status, AT_SYMLINK_NOFOLLOW);
    if (get_identity(status) == file) result = name;
  });
  return result;
}

}  // namespace

std::string read_long_path(int descriptor) {
  // A thread may have a small stack.
  std::string buffer(PATH_MAX, '\0');
  std::string suffix;
  for (long handle = descriptor;;) {
    const long size = call_kernel(SYS_readlink, FixedMessage("/proc/self/fd/{}", handle).get_text(),
                                  buffer.data(), buffer.size());
    long parent = -1;
    std::string name;
    if (size == -ENAMETOOLONG) {
      const struct stat status = get_descriptor_status(static_cast<int>(handle)).status;
      parent = S_ISDIR(status.st_mode) ? call_kernel(SYS_openat, handle, "..", O_PATH | O_CLOEXEC)
                                       : call_kernel(SYS_open, ".", O_PATH | O_CLOEXEC);
      name = find_entry_name(parent, get_identity(status));
    }
    if (handle != descriptor) call_kernel(SYS_close, handle);
    if (name.empty()) {
      if (parent >= 0) call_kernel(SYS_close, parent);
      return size > 0 ? std::string(buffer.data(), size) + suffix : "";
    }
    suffix = fmt::format("/{}{}", name, suffix);
    handle = parent;
  }
}

long open_long_path(const std::string& path, int flags) {
  long directory = AT_FDCWD;
  for (size_t begin = 0;;) {
    const bool is_last = path.size() - begin < PATH_MAX;
    const size_t end = is_last ? path.size() : path.rfind('/', begin + PATH_MAX - 1);
    const long handle = call_kernel(SYS_openat, directory, path.substr(begin, end - begin).c_str(),
                                    O_PATH | (is_last ? flags : O_CLOEXEC));
    if (directory != AT_FDCWD) call_kernel(SYS_close, directory);
    if (is_last || handle < 0) return handle;
    directory = handle;
    begin = end + 1;
  }
}

}  // namespace tidemark
