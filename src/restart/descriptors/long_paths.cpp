#include "restart/descriptors/long_paths.h"

#include <sys/mman.h>

#include <climits>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_repair.h"
#include "restart/paths/revalidation.h"
#include "restart/system/proc_text.h"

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

// A file has no link to its directory, but /proc/self/maps reports paths of any length. Returns an
// empty string if the file cannot be mapped.
std::string read_mapping_path(int descriptor) {
  const struct stat status = get_descriptor_status(descriptor).status;
  if (!S_ISREG(status.st_mode)) return "";
  long reader = descriptor;
  std::optional<RawFile> own_file;
  if (!is_readable(descriptor)) {
    // Closing `own_file` would release the program's record locks.
    if (read_proc_file("/proc/locks").find(fmt::format(":{} ", status.st_ino)) !=
        std::string::npos) {
      return "";
    }
    reader = own_file.emplace(FixedMessage("/proc/self/fd/{}", descriptor).get_text()).get();
  }
  const long address = call_kernel(SYS_mmap, 0, 1, PROT_NONE, MAP_PRIVATE, reader, 0);
  if (address < 0) return "";
  const std::string mappings = read_proc_file("/proc/self/maps");
  call_kernel(SYS_munmap, address, 1);
  const size_t begin = mappings.find('/', mappings.find(fmt::format("\n{:x}-", address)));
  if (begin == std::string::npos) return "";
  std::string path = mappings.substr(begin, mappings.find('\n', begin) - begin);
  // No restore opens the path of an unlinked file. In any other the kernel may have escaped
  // newlines.
  if (status.st_nlink == 0) return path;
  const long handle = open_long_path(path, O_CLOEXEC);
  const FileIdentity identity =
      get_identity(get_descriptor_status(static_cast<int>(handle)).status);
  call_kernel(SYS_close, handle);
  return identity == get_identity(status) ? path : "";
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
      if (size == -ENAMETOOLONG) return read_mapping_path(descriptor);
      return size > 0 ? std::string(buffer.data(), size) + suffix : "";
    }
    suffix = fmt::format("/{}{}", name, suffix);
    handle = parent;
  }
}

long open_long_path(const std::string& path, int flags) {
  revalidate_path(AT_FDCWD, path, (flags & O_NOFOLLOW) == 0);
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
